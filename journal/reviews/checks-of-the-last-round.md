# The independent check of the round of fixes

*2027-01-05 · testing · record*

Someone who wrote none of the server ran [the promises](../../drills/promises/PROMISES.md) against the fixes as they arrived, with every node as its own process.
These are all of those runs, failures included. [One section](#repeated-after-the-last-fix) repeats the check on what was then the final server, [the next](#repeated-on-the-fixes-since-8d0580a) on later fixes, and the rest on [2798367](#repeated-on-2798367) and later commits, down to [49cd659](#repeated-on-49cd659), which lacks one small fix of the final server. Until then the machine had 32 cores and a load of 50 to 225 for all but the last two drills, so other timings here mean little.
A commit marked * was built with the optimised `dev` profile, and the others for release. **None before those sections is a final server.**

## What it found

1. **A late copy of an insert made its dropped or renamed collection again.** The new `names` workload found it, at 59a52e3 too.
   It [has been fixed](../bugs/retries/bug-late_retry_makes_a_dropped_collection_again.md): seed 10016 fails at 4d698fb, and holds at 9f17bf4.
2. **A change of shard key can fail for good with a duplicate `_id` that is the document itself**: simulator seed 232010112, at 9f17bf4.
   The router's transaction deletes the document in one group, and its insert waits for another's election. A range move wounds the transaction, and
   takes the document to that same group. `deliver` in `router/src/write/rekey.rs` inserts by the new route, and the error is given to the client as final.
   Nothing is lost. **It came with a fix of this round**, 0a24e63: staged with real processes, it shows every time at 480c09b and 9b68382, and never at
   59a52e3, 434867d or 4d698fb. It [has been fixed](../bugs/sharding/bug-overtaken_change_of_shard_key_reports_a_duplicate.md) in the group: at a560a0e* the staged story passes three times of three, and so does the seed.
3. **The three drills failed on the loaded machine.** Two passed once it was quiet, and all three [pass on the final server](#repeated-after-the-last-fix). See [below](#the-three-drills).

The list itself has lost nothing: all 77 promises and 17 exceptions, and every row of the chaos drill's list, are there word for word. The brief's five
promises are P1, P2, P9, P10, P19, P20, P25, P26, P43 and P44, and its three failures P32, P46 and P47.

## Can the checks fail?

The `promises` drill [gained](../../drills/promises/README.md) the workloads names, cursors, expiry, restore and split, and the faults late-router, slow-clock,
fast-clock, full-primary and full-group. Each new check fails on hand-made histories in `check_names_test.go`. On real processes:

| Seed | Build | Workloads; faults | Result |
|---|---|---|---|
| 10010 | 434867d* with the fix of d141e6c undone | pages; none, 60 s | **fails**: 5 wrong counts in 65,995 operations |
| 10010 | 434867d | the same | holds, in 76,773 |
| 10007 | 59a52e3 | names, cursors, expiry; late-router, both clocks | **fails**: 234 lost updates, and 2 collections made again |
| 10011 | 59a52e3 | names, expiry, restore; slow-clock, late-router, full-primary | **fails**: leases deleted early, 2 collections made again, and a restore refused for want of space |
| 10013 | 59a52e3 | split; none, 5 s | **fails**: 95 statements left out of commits, and 138 refusals of IDs that committed |

So random load meets the old bugs of limited cursors, expiry and IDs. It did not meet the staged bugs of renames, `$out` and restores, even at 59a52e3,
so a pass says less of those. A restore may rightly be refused on full disks, so that workload is no longer run with them.

## The `promises` drill

Each has `cache_mib=128`, and three groups and two routers unless it says otherwise. NEW is pages, indexed, order, advance, unique, many and queue.
"Clocks" jump by up to 40 days. 9201, 9206 and 9239 have the seeds and settings that failed at 59a52e3.

| Seed | Commit | Workloads and flags | Kinds of fault | Faults | Acknowledged | Result |
|---|---|---|---|--:|--:|---|
| 10001 | 434867d | all, escrow, skew, lookup, NEW, move, build; clocks | nasty-old-mark, storm, swap-group-kills, rolling-restart, replace-dead, reboot-all | 6 | 289,024 | holds |
| 10003 | 434867d | all, NEW, move; logins | all | 24 | 659,462 | holds |
| 10008 | 434867d | names, cursors, expiry | late-router, slow-clock, fast-clock, storm | 4 | 32,476 | holds |
| 10009 | 434867d | restore, names, append, bank, inc | late-router, full-primary, full-group, storm | 4 | 78,478 | **fails**: finding 1, twice |
| 10012 | 4d698fb* | split, rerun, move; 4 groups, 3 routers | storm, swap-group-kills, late-router | 3 | 35,077 | holds |
| 10014 | 4d698fb* | all, split, pages, backup, move; 2 groups | storm, swap-group, pause-primary, kill-primary, cut-peers, kill-group | 6 | 154,540 | holds |
| 10015 | 4d698fb* | availability, bank, split, rerun | kill-group, pause-primary, two cuts, swap-group-kills, full-primary, full-group | 7 | 51,707 | holds |
| 10016 | 4d698fb* | names, expiry, restore, cursors; 3 routers | late-router, slow-clock, fast-clock, both storms, swap-group | 6 | 39,033 | **fails**: finding 1, twice |
| 10017 | 4d698fb* | split, rerun, status, append | nasty-old-mark, nasty-empty-no-mark, reboot-all, replace-dead, old-disk | 5 | 28,977 | holds |
| 9201 | 480c09b | as before | none | 0 | 30,124 | holds |
| 9206 | 480c09b | as before | as before | 11 | 54,780 | holds |
| 9239 | 480c09b | as before | as before | 10 | 50,566 | holds |
| 10018 | 480c09b | all, rerun, split, move; 3 routers; clocks | both swaps, both storms, nasty-old-mark | 5 | 219,309 | holds |
| 10020 | 480c09b | all, escrow, skew, lookup, NEW, cursors, move; logins | all | 24 | 306,259 | holds |
| 10016 | 9f17bf4* | as above, after the fix | as above | 6 | 32,752 | holds |
| 10024 | 654d98c* | all, NEW, cursors, names, split, rerun, move, build; `--ranged`; clocks | late-router, storm, swap-group-kills, nasty-old-mark | 4 | 151,504 | inconclusive: no violation, but the search for an order of one episode of names timed out |
| 10025 | 654d98c* | bank, escrow, pages, order, split, backup, move; 2 groups; `--weak` | storm, swap-group, pause-router, nasty-empty | 4 | 203,836 | holds |

No process died unprompted. The longest that a group took no write after a single fault was 2.7 s.

## Chaos, power cuts and the simulator

| Run | Commit | Result |
|---|---|---|
| `chaos --reshape`, seed 10002 | 434867d | holds: 23 faults, 82,921 operations |
| `chaos --pipelines --restores 3`, seed 10004 | 434867d | holds: 34 faults, 72,757 operations |
| `chaos --reshape`, seed 10019 | 480c09b | holds: 39 faults, 61,035 operations |
| `chaos --pipelines --restores 3`, seed 10021 | 480c09b | holds: 38 faults, 45,618 operations |
| `power-cut` on ext4 and xfs, seeds 10005 and 10006 | 434867d | 13,893 and 18,094 acknowledged writes survived six rounds |
| `power-cut` on ext4 and xfs, seeds 10023 and 10022 | 480c09b | 9,969 and 9,491 survived |
| Simulator: 400 seeds from 31,010,001 into each of 16 families | 4d698fb | 6,400 pass |
| Simulator: 200 seeds from 32,010,001 into each | 9f17bf4 | 3,199 pass. **232010112 fails**: finding 2 |
| `bugs`: 14 scripts of lost data and of IDs. The others were not run in this check | 9b68382 | all 14 are gone |

## The three drills

All ran with their defaults, and under load all failed. Primaries that were starved of processor time handed over (`late_answers`) 9 to 30 times in each run of
the first two, which aborted the transactions that were being staged, so neither reached its fault. 59a52e3 failed in the same way under the same load.

| Drill | Commit | Load | Result |
|---|---|--:|---|
| `prepared-failover` | 434867d, 480c09b, 9b68382 | 144, 153, 50 to 76 | **fails** before its fault, each time |
| `prepared-failover` | 59a52e3 | 146, 48 to 72 | the same, both times |
| `coordinator-loss` | 434867d, 480c09b, 9b68382 | 138, 159, 62 to 77 | **fails** before its fault, each time |
| `coordinator-loss` | 59a52e3 | 133, 58 to 77 | the same, both times |
| `long-partition` | 480c09b | 160 to 195 | **fails**. One old primary rolled back 4,187 operations, and the other resynced. But there were 64 handovers, and the main job saw 4,515 errors and never started 3.4 million operations. It was not compared with 59a52e3 |
| `prepared-failover` | 9b68382 | alone | passes: with 3,000 prepared, a write after 431 ms; 2.8 s with a hot document |
| `coordinator-loss` | 9b68382 | alone | passes: 10,000 settled in 1.4 s |

## Repeated after the last fix

Someone else who wrote none of the server repeated the check on the release build of **9afcd05**, with new seeds. The full CI ran on the same machine for most of the time.
These are all of the runs. **None broke a promise.** No check, limit or workload was changed, and only the one script named below was run twice.

The `promises` drill, with the same defaults as above. The longest that a group took no write after a single fault was 1.1 s.

| Seed | Workloads and flags | Kinds of fault | Load | Faults | Acknowledged | Result |
|---|---|---|--:|--:|--:|---|
| 20001 | all, escrow, skew, lookup, NEW, cursors, move; logins | all | 26 to 56 | 24 | 1,115,694 | holds |
| 20002 | all, NEW, cursors, move, build; `--ranged`; clocks | nasty-old-mark, storm, swap-group-kills, rolling-restart, replace-dead | 27 to 43 | 5 | 992,334 | holds |
| 20003 | rerun, split, status, move; 4 groups, 3 routers | both storms, both swaps, late-router, kill-all, full-primary, full-group | 26 to 56 | 8 | 224,254 | holds |
| 20004 | names, expiry, restore, cursors | late-router, slow-clock, fast-clock, storm | 42 | 4 | 35,808 | holds |
| 20005 | bank, escrow, pages, order, split, backup, move; 2 groups; `--weak` | storm, swap-group, pause-router, nasty-empty | 32 to 43 | 4 | 258,791 | holds |

| Run | Load | Result |
|---|--:|---|
| `chaos --reshape`, seed 20008 | 26 to 56 | holds: 39 faults, 132,044 operations |
| `chaos --pipelines --restores 3`, seed 20009 | 39 to 49 | holds: 37 faults, 106,456 operations |
| `power-cut` on ext4 and xfs, seeds 20006 and 20007 | 29 to 32 | 23,461 and 17,671 acknowledged writes survived four rounds |
| `long-partition` | 15 to 29 | passes: 5,569 operations rolled back; then 2.36 GB resynced in 37 s with 99% of the rate kept. The main job saw no error, and its longest gap was 1.3 s |
| `coordinator-loss` | 24 to 30 | passes: 10,000 settled in 1.4 s |
| `prepared-failover` | 16 to 25 | passes: with 3,002 prepared, a write after 425 ms; 2.5 s with a hot document |
| `bugs`: all 80 scripts that the list calls fixed | 15 to 56 | 79 are gone. `node_recipe_names_the_previous_transaction` was **inconclusive**: the checkout lacked Node's driver |
| `bugs`: that script, with the driver in place | 48 | gone |

**What this does not show.** Each run was made once, and the simulator got no new seeds. The scripts of open bugs were left to CI, and those bugs still break their promises:
this random load did not meet them. The three drills were not tried again at the loads at which they failed above, so `long-partition`'s failure at 480c09b
has been neither traced nor compared with 59a52e3.

## Repeated on the fixes since 8d0580a

Someone who wrote none of the server ran the check on release builds, without link-time optimisation, as the fixes arrived. All seeds were new. These are all of the runs.
The earlier ones shared 16 cores with other work, so a load of 120 was severe; the later ones had 10 to themselves. **None lost data or returned a wrong document.**

1. **A find that gave no hint was told that its hint was bad**: simulator seed 483010164, at 662845d and 308314d. It [has been fixed](../bugs/queries/bug-dropped-index-blamed-on-a-hint.md).
   308314d passes that seed with the fix alone added, and so does d55c8b9.
2. **Eleven of 70 patient and calm twins of `SILENT_SEEDS` fail**, such as 10093010004 and 20093010001. Their limits for an answer, 40 s and 5 s, are less than the 60 s for which a silent
   client may keep its locks. With a limit of 400 s, tried once and not kept, all 70 pass. So that pairing asks for more than is promised; `make test` does not run it.
3. **`one_decision_deposes_every_primary` was inconclusive** at 308314d, at a load of 76 to 90: its group changed primary before the commit, with no fault. The script keeps no logs, so **the cause
   is not known**. Run once more at d55c8b9, to get logs, it saw no election and passed.
4. **The chaos drill would have passed an errand that stopped working for good**, since any fault on its group excuses the whole of a silence. Each must now succeed in the second half of the load, as in all the runs below.
   The rule is otherwise fair, but lenient: errands do not run with `--reshape`, and a transaction is excused whenever two groups are struck, as in most rounds,
   although from four data groups on it is promised to outlast that.

The `promises` drill gained the workloads [births, twins and bulky](../../drills/promises/README.md). Their checks fail on hand-made histories; they were not run against an older server.
No process died unprompted, and the longest that a group took no write after a single fault was 1.3 s. From 30014 on, a transaction must be fresh too.

| Seed | Commit | Workloads and flags | Kinds of fault | Load | Faults | Acknowledged | Result |
|---|---|---|---|--:|--:|--:|---|
| 30001 | 662845d | all, escrow, skew, lookup, NEW, cursors, move; logins | all | 49 to 75 | 24 | 485,521 | holds |
| 30002 | 662845d | all, NEW, cursors, births, twins, move, build; `--ranged`; clocks | nasty-old-mark, storm, swap-group-kills, rolling-restart, each replace-\* | 29 to 47 | 7 | 444,647 | holds |
| 30003 | 308314d | rerun, split, status, move; 4 groups, 3 routers | both storms, both swaps, late-router, kill-all, full-primary, full-group | 47 to 130 | 8 | 61,511 | holds |
| 30004 | 308314d | names, expiry, restore, cursors | late-router, slow-clock, fast-clock, storm | 122 | 4 | 12,301 | inconclusive: 31 renames and 16 restores, of 50 wanted; no violation |
| 30005 | 308314d | bank, escrow, pages, order, split, backup, move; 2 groups; `--weak` | storm, swap-group, pause-router, nasty-empty | 76 to 103 | 4 | 98,299 | holds |
| 30011 | 662845d | births, twins, bulky, move | storm, kill-primary, late-router | 55 | 3 | 9,253 | inconclusive: bulky's first draft joined a view, which is refused by name; no violation |
| 30012 | 662845d | births, twins, bulky, availability, move | storm-cuts, kill-group, full-primary, full-group, replace-live, swap-group-kills | 14 to 49 | 6 | 36,310 | holds |
| 30013 | 308314d | as 30004, and births; 280 s | as 30004 | 71 to 104 | 15 | 114,337 | holds |
| 30014 | d55c8b9 | all, pages, indexed, order, advance, births, twins, bulky, move; clocks | both storms, swap-group-kills, replace-live, full-primary, cut-from-routers | 63 to 75 | 6 | 222,270 | holds |

| Run | Commit | Result |
|---|---|---|
| `chaos --backups --global-indexes`, seed 30008, 120 s | 662845d | holds: 23 faults, 104,784 operations |
| `chaos --reshape`, seed 30009, 150 s | 308314d | holds: 28 faults, 40,859 operations |
| `chaos --grey --pipelines --restores 2`, seed 30010, 120 s | 308314d | holds: 43 faults, 77,335 operations |
| `chaos`, seed 30015, 120 s | d55c8b9 | holds: 30 faults, 89,310 operations |
| `power-cut` on ext4 and xfs, seeds 30006 and 30007 | 308314d | 4,612 and 10,918 acknowledged writes survived four rounds |
| `prepared-failover` | d55c8b9 | passes: with 3,007 prepared, a write after 336 ms; 2.6 s with a hot document |
| `coordinator-loss` | d55c8b9 | passes: 10,000 settled in 1.5 s |
| `long-partition` | d55c8b9 | passes: 11,618 operations rolled back; then 2.36 GB resynced in 37 s with 99% of the rate kept. The main job saw no error, and its longest gap was 1.2 s |
| Simulator: 200 seeds from 33,010,001 into each of 18 families | 662845d | 3,599 pass. **483010164 fails**: finding 1 |
| The patient twins of the first 50 of each, and the calm twins of the first 20 | 662845d | 1,249 pass. **11 fail**: finding 2 |
| 200 seeds from 34,010,001 into each | 308314d | 3,600 pass |
| 100 seeds from 35,010,001 into each | d55c8b9 | 1,800 pass |
| `bugs`: the 137 scripts that the list called fixed at d55c8b9, each once | 72 at 662845d, 54 at 308314d, 11 at d55c8b9 | 136 are gone. One was **inconclusive**: finding 3 |
| `bugs`: the four more that it called fixed at 717d9ec | 717d9ec | all are gone |

**What this does not show.** No commit got all of these runs, and fixes landed after the last of them. The chaos runs were shorter than the default, so none met every kind of fault.
The scripts of open bugs were left to CI, and those bugs still break their promises. Views and joins under elections were judged for their answers by bulky, and for their waits only by the errands.

## Repeated on 2798367

Someone who wrote none of the server repeated the check on the release build of **2798367**, without link-time optimisation. Three clusters at a time and the simulator shared 10 cores,
while the full CI had the others; the machine's load was 14 to 60. These are all of the runs. Each was made once, and no check or limit was changed.
**None showed lost data or a wrong answer, but all three drills failed.**

They ran side by side, with their defaults. In each, primaries handed over unprompted (`late_answers`), as [they did before](#the-three-drills) when starved of processor time.
That starvation is the cause here too is likely, and not shown: they were neither run alone nor compared with an older build. **Their last pass is at d55c8b9**, where they ran one at a time.

| Drill | Handovers | Result |
|---|--:|---|
| `prepared-failover` | 11 | **fails**. It got through its first kill, with 3,034 prepared. A handover then aborted transactions that were being staged for the second |
| `coordinator-loss` | 5 | **fails** before its fault: a handover aborted transactions that were being staged |
| `long-partition` | 51 | **fails**. One old primary rolled back 9,339 operations, the other resynced, and the main job's audit passed. But that job saw 11,179 timeouts, 3,549 write conflicts and 474 aborts, and never started 399,769 operations. The ballast was so slow to write that the second cut lasted about seven minutes |

In the `promises` drill no process died unprompted, and the longest that a group took no write after a single fault was 1.3 s.

| Seed | Workloads and flags | Kinds of fault | Faults | Acknowledged | Result |
|---|---|---|--:|--:|---|
| 40001 | all, escrow, skew, lookup, NEW, cursors, births, twins, bulky, move; logins | all | 24 | 342,634 | holds |
| 40002 | all, NEW, cursors, births, twins, move, build; `--ranged`; clocks | nasty-old-mark, storm, swap-group-kills, rolling-restart, each replace-\* | 7 | 258,512 | holds |
| 40003 | rerun, split, status, move; 4 groups, 3 routers | both storms, both swaps, late-router, kill-all, full-primary, full-group | 8 | 84,229 | holds |
| 40004 | names, expiry, restore, cursors, births; 140 s | late-router, slow-clock, fast-clock, storm | 8 | 59,651 | holds |
| 40005 | bank, escrow, pages, order, split, backup, move; 2 groups; `--weak` | storm, swap-group, pause-router, nasty-empty | 4 | 83,999 | holds |
| 40006 | births, twins, bulky, availability, queue, move | storm-cuts, kill-group, full-primary, full-group, replace-live, swap-group-kills | 6 | 35,421 | holds |
| 9201 | as when it failed | none | 0 | 34,695 | holds: `many` committed 118 of the transactions of which it needs 50 |

| Run | Result |
|---|---|
| `chaos`, seed 40007 | holds: 47 faults, 94,730 operations |
| `chaos --reshape`, seed 40008 | holds: 42 faults, 104,583 operations |
| `power-cut` on ext4 and xfs, seeds 40009 and 40010 | 11,928 and 12,409 acknowledged writes survived four rounds |
| Simulator: 300 seeds from 35,010,001 into each of the first three families, and 100 from 35,010,101 into the other 15 | 2,400 pass. 2,100 are new; the rest had been run at d55c8b9 |
| `bugs`: 81 of the 142 scripts that the list calls fixed | 81 are gone. They include `one_decision_deposes_every_primary`, `hot_counter_never_recovers_from_a_pause`, `stalled_change_misleads_a_successor`, and those of removed groups, vouching, routes and sorted writes |

**Not run:** the other 61 fixed scripts, for want of time; 9206 and 9239; the fault cut-90s and `--shard-late`; `chaos` with `--grey`, `--backups`, `--global-indexes`, `--pipelines` or `--restores`;
and the simulator's patient and calm twins. The five scripts of open bugs were left to CI, and those bugs still break their promises.

## At a200c8f, one at a time

The three drills and one `promises` run were then made on the next commit of the server, **a200c8f**, without link-time optimisation. Each ran once, alone on eight cores, with its defaults.
That they pass alone fits starvation as the cause above, and does not show it.

| Run | Machine's load | Result |
|---|--:|---|
| `coordinator-loss` | 4 to 18 | passes: 10,000 transactions settled in 1.6 s |
| `prepared-failover` | 17 to 27 | passes: 3,003 prepared, and a write after 396 ms |
| `long-partition` | 10 to 14 | passes: 10,926 operations rolled back, and 2.36 GB copied in 37 s while the main job kept 99% of its rate |
| `promises`, seed 50001, without the rerun, backup, clock and reshaping runs | 10 to 19 | holds: 24 faults, 880,122 acknowledged, and at most 1.4 s without a write |

## On af8fad2: a check that was cut off

An independent check was cut off before it wrote anything down, and **its raw results are lost**. This is all that is known of it. It may have made other runs, and none of this can be checked again from a record.

| Run | Result |
|---|---|
| `promises`, seed 60007, with `--shard-late` and the faults storm-cuts and cut-90s. Its other flags are lost | **fails**: an `updateMany` wrote 9 of 10 documents. That was an old bug, which 0267a0d [has fixed](../bugs/sharding/bug-update_many_by_a_route_from_before_sharding.md) |
| `promises`, seeds 60001, 60002, 60004 and 9206 | hold |
| `chaos` with `--grey`; with `--backups --global-indexes`; and with `--pipelines --restores` | hold |
| Simulator: 1,980 seeds, from 36,010,001 into the families | pass |
| `bugs`: over 50 of the fixed scripts | gone |
| Fuzzing at a200c8f: 45 minutes, nine targets on four crowded cores | one finding, of time taken by the clock in `inflated`. It replayed in 1.7 s |

## Repeated on 8905e2f

Someone who wrote none of the server repeated the check on the release build of **8905e2f**. Two clusters at a time and the simulator shared 20 cores with other work.
These are all of the runs. Each was made once on a commit, and no check or limit was changed. **None showed lost data or a wrong answer. Two failed.**

1. **`chaos --grey`, seed 70013, fails `others-serve`**: a view in a healthy group got no answer for 4.0 s, through any router. The wait began as g2 lost its primary with the catalog already down, and ended when the catalog came back.
   That fits [a bug that was open](../bugs/catalog/bug-view_waits_for_the_catalog_and_its_sponsor.md), though the record does not name the view's sponsor. At 4fecd3d, which has that bug's fix, the seed holds.
2. **`relay_drops_large_messages`, which the list calls fixed, showed**, at a load of 70 to 85: one message was dropped. No client waited too long: the longest took 8 s, of 18 allowed. **The cause is not known.**
   The counter also counts a member's own messages, which are dropped at 64 MiB on a link that relayed ones may fill to 384 MiB. Two variants with a writer added, one of them with four router threads,
   dropped nothing, and no node's memory passed 173 MiB. That points to a member's message rather than a client's, and does not show it.

In the `promises` drill no process died unprompted, and the longest that a group took no write after a single fault was 1.4 s. The flags of 60007 beyond its faults and `--shard-late` are a guess.

| Seed | Workloads and flags | Kinds of fault | Load | Faults | Acknowledged | Result |
|---|---|---|--:|--:|--:|---|
| 60007 | all, escrow, lookup, NEW, move; `--shard-late` | storm-cuts, cut-90s | 58 to 85 | 2 | 121,062 | holds |
| 70003 | rerun, split, status, move; 4 groups, 3 routers | both storms, both swaps, late-router, kill-all, full-primary, full-group | 85 | 8 | 62,710 | holds |
| 70006 | advance, cursors, twins, many, unique, queue, escrow, skew, status, append, move; 4 groups, 3 routers; `--ranged`; 200 s | both storms, swap-group-kills, pause-primary, late-router | 85 to 91 | 8 | 97,698 | holds |
| 70002 | all, NEW, cursors, births, twins, move, build; `--ranged`; clocks | nasty-old-mark, storm, swap-group-kills, rolling-restart, each replace-\* | 81 to 101 | 7 | 183,858 | holds |
| 70004 | names, expiry, restore, cursors, births; 140 s | late-router, slow-clock, fast-clock, storm | 89 to 101 | 7 | 34,367 | inconclusive: 39 restores, of 50 wanted; no violation |
| 9201 | as when it failed | none | 90 | 0 | 23,327 | holds |
| 9206 | as when it failed | as when it failed | 91 to 133 | 11 | 44,475 | holds |
| 70001 | all, escrow, skew, lookup, NEW, cursors, births, twins, bulky, move; logins | all | 79 to 133 | 24 | 280,016 | holds |
| 9239 | as when it failed | as when it failed | 71 to 81 | 11 | 43,774 | holds |
| 70005 | bank, escrow, pages, order, split, backup, move; 2 groups; `--weak` | storm, swap-group, pause-router, nasty-empty | 81 to 106 | 4 | 65,794 | holds |
| 70007 | all, escrow, lookup, NEW, move, build, backup; 4 groups; `--shard-late`; 120 s | swap-group-kills, storm, late-router | 75 to 104 | 4 | 114,789 | inconclusive: 16 backups, of 50 wanted; no violation |
| 70015 | as 70004; 280 s | as 70004 | 69 to 104 | 15 | 86,743 | inconclusive: no violation, but the search for an order of one episode of names timed out. A separate search of its record, with the same model, found one |

| Run | Result |
|---|---|
| `chaos`, seed 70014 | holds: 48 faults, 73,482 operations |
| `chaos --reshape`, seed 70008 | holds: 47 faults, 78,646 operations |
| `chaos --backups --global-indexes`, seed 70011, 120 s | holds: 23 faults, 39,664 operations |
| `chaos --pipelines --restores 2`, seed 70012, 120 s | holds: 36 faults, 46,069 operations |
| `chaos --grey`, seed 70013, 120 s | **fails**: finding 1. 26 faults, 53,920 operations |
| `power-cut` on ext4 and xfs, seeds 70009 and 70010 | 7,229 and 8,300 acknowledged writes survived six rounds |
| Simulator: 300 seeds from 37,010,001 into each of 18 families; 7,010,001 into the silent one, which is narrower | 5,400 pass |
| The dated and patient twins of the first 20 of each, and the calm twins of the first 10. Silent seeds got only dated ones | 870 pass |
| `bugs`: all 156 fixed scripts | 154 are gone. One **showed**: finding 2. `hot_counter_never_recovers_from_a_pause` was **inconclusive**: it found the machine too busy to tell |

Three more runs were made on **4fecd3d**, at a load of 54 to 88.

| Run | Result |
|---|---|
| `chaos --grey`, seed 70013, 120 s | holds: 26 faults, 36,234 operations |
| `promises`, seed 70016: all, advance, cursors, twins, many, unique, births, split, rerun, move; 4 groups, 3 routers; `--ranged`; both storms, swap-group-kills, pause-primary, late-router | holds: 5 faults, 126,810 acknowledged |
| `promises`, seed 70017: bank, escrow, pages, order, many, names, inc, move; `--shard-late`; storm, swap-group, late-router, fast-clock | holds: 4 faults, 74,280 acknowledged |

**What this does not show.** Fixes landed after both commits. The three drills were not run, nor the scripts of open bugs. No random load here loses a group for good, so the fixes for accepted losses
were met only by their scripts. The expiry and restore workloads broke no promise, but were only in runs that ended inconclusive.

## A restore that began with no router

A `promises` run of names and restore, seed 2, 150 s, **fails** `restore/failed`: one restore of 160. It was made while [renames were being fixed](../bugs/catalog/bug-rename_waits_for_a_group_that_fails_late.md),
on a build from about 65220f0; the exact commit was not recorded. It was not run again. Someone who wrote neither the server nor that rule judged its record.

The restore began in a storm. Both routers refused its connection, and it exited 1 after 33 ms, saying so. The next audits show that it changed nothing.
A router answered 0.2 s later, and the next restore succeeded.

**It breaks no listed promise.** The exit status was true (P64), nothing changed and it could be repeated (P66), and no answer was wrong (P53). Only a backup is promised to outlast the loss of all routers.
So the rule, that every restore succeeds, asks for more than is promised. **It has not been changed, and the run stands as a failure.** Up to 444e7b1, any run of restore under storms could fail in this way.

A rule as strict about the promises would excuse a failure only if every router refused the first connection, and the drill's own record has them all dead at that time. It would then demand
that the next audit find the collections untouched, which today's rule does not check after a failure, and that the restore succeed once a router is back.
That still passes a history that fails today. The better remedy is for a restore to wait for its first router, as a backup does (`connect_patiently`), and for the rule to stay.
d571c0c has since made it wait. This check did not run that commit.

## Repeated on 444e7b1

Someone who wrote none of the server repeated the check on the release build of **444e7b1**, without link-time optimisation. Three clusters at a time and the simulator shared 12 cores,
and the machine's load was 32 to 75. These are all of the runs. Each was made once, and no check or limit was changed. **None broke a promise. One was inconclusive.**

In the `promises` drill no process died unprompted, and the longest that a group took no write after a single fault was 1.6 s.

| Seed | Workloads and flags | Kinds of fault | Faults | Acknowledged | Result |
|---|---|---|--:|--:|---|
| 70018 | names, births, backup, bank, pages; 200 s | late-router, both storms | 8 | 65,664 | **inconclusive**: 14 backups, of 50 wanted; no violation |
| 70019 | all, escrow, skew, lookup, NEW, cursors, births, twins, bulky, move; logins | all | 24 | 290,955 | holds |
| 70020 | expiry, restore, cursors, births; 280 s | late-router, slow-clock, fast-clock, storm | 15 | 65,325 | holds, with 87 restores |
| 70021 | rerun, split, status, move; 4 groups, 3 routers | both storms, both swaps, late-router, kill-all, full-primary, full-group | 8 | 72,202 | holds |
| 70022 | all, NEW, cursors, births, twins, move, build; `--ranged`; clocks | nasty-old-mark, storm, swap-group-kills, rolling-restart, each replace-\* | 7 | 229,002 | holds |
| 70027 | names, births, bulky, inc, move; 4 groups, 3 routers; 150 s | late-router, storm, swap-group-kills, pause-primary | 7 | 109,238 | holds |
| 70031 | names, backup; 200 s | late-router, both storms | 8 | 28,063 | holds, with 146 backups |

All of 70018's backups succeeded, but they grew from 0.5 s to as much as 43 s. The likely cause is the hundreds of collections that births makes; that was not traced.
70031 was added afterwards, with a lighter load, and does not take its place. Its backups had no bank or pages to be judged by.

| Run | Result |
|---|---|
| `chaos`, seed 70023 | holds: 46 faults, 85,884 operations |
| `chaos --reshape`, seed 70024 | holds: 56 faults, 158,341 operations |
| `chaos --pipelines --restores 2`, seed 70026, 120 s | holds: 35 faults, 86,117 operations |
| `chaos --grey`, seed 70028, 120 s | holds: 27 faults, 69,414 operations |
| `chaos --backups --global-indexes`, seed 70030, 120 s | holds: 21 faults, 112,656 operations |
| `power-cut` on ext4 and xfs, seeds 70025 and 70029 | 16,564 and 19,657 acknowledged writes survived six rounds |
| Simulator: 100 seeds from 38,010,001 into each of 18 families; 8,010,001 into the silent one | 1,800 pass |

**Not run:** the scripts in `tests/bugs`, the three drills, 9201, 9206, 9239 and 60007, cut-90s, `--shard-late`, `--weak`, and the simulator's twins.
No run here loses a group for good.

The full CI **failed** at 444e7b1: simulator seed 650001173 met a real bug, a move that failed when its donor was removed. It has been fixed.

## Repeated on c43cd52

Two independent checks ran on the release build of **c43cd52**. **`long-partition` failed in the first. No other run broke a promise, and one script was inconclusive.**

### The first check

These figures are from a summary made at the time. The raw results were not kept.

| Run | Result |
|---|---|
| `promises`, seed 2: names, restore; 150 s | holds: 17 faults, and 127 of 127 restores. Whether one of them began with no router was not confirmed |
| `promises`, seed 70032: all, move; all faults | holds: 24 faults, 347,525 acknowledged |
| `promises`, seed 70033: rerun, split, status, move; 4 groups, 3 routers | holds: 8 faults, 83,591 acknowledged |
| `chaos --reshape`, seed 70034 | holds: 50 faults, 155,356 operations |
| Simulator: seed 650001173, and 1,700 new seeds | pass |
| `bugs`: 81 of the 169 fixed scripts. Which is not recorded, but for the relay's and the hot counter's | all 81 are gone |
| `coordinator-loss` | passes: 10,000 settled in 1.35 s |
| `prepared-failover` | passes: 3,003 prepared, and a write after 338 ms |
| `long-partition` | **fails**: "1040 writes that no majority stored are visible". [The drill was wrong](../measurements/long-partition-burst.md) |
| The full CI | passes |

### The second check

Two clusters at a time and the simulator shared 28 cores with other work, and the machine's load was 48 to 219. These are all of the runs. Each was made once, and no check or limit was changed.
In the `promises` drill no process died unprompted, and the longest that a group took no write after a single fault was 1.3 s.

| Seed | Workloads and flags | Kinds of fault | Faults | Acknowledged | Result |
|---|---|---|--:|--:|---|
| 70050 | names, births, rerun, split, bulky, move; 4 groups, 3 routers; 150 s | late-router, both storms, swap-group-kills, pause-primary | 6 | 43,758 | holds |
| 70053 | all, NEW, cursors, names, births, twins, move, build; `--ranged`; clocks | nasty-old-mark, storm, both swaps, rolling-restart, each replace-\* | 8 | 385,842 | holds |
| 70055 | names, expiry, restore, cursors, births; 220 s | late-router, slow-clock, fast-clock, storm, kill-all | 14 | 91,301 | holds, with 113 restores |
| 70064 | all, escrow, skew, lookup, NEW, cursors, twins, rerun, split, move, build; 3 routers; 11 minutes | all, both storms, late-router, nasty-old-mark, slow-clock, fast-clock, full-primary, swap-group-kills, replace-dead, rolling-restart | 34 | 870,329 | holds |
| 70065 | rerun, split, status, births, bank, move; 3 routers; 300 s | full-primary, full-group, replace-live, replace-paused, swap-group, flip-bytes | 13 | 253,568 | holds |

| Run | Result |
|---|---|
| `chaos --pipelines --restores 2`, seed 70054, 120 s | holds: 30 faults, 41,278 operations |
| `chaos --reshape`, seed 70056 | holds: 51 faults, 114,346 operations |
| `chaos --grey`, seed 70058, 120 s | holds: 26 faults, 50,606 operations |
| `power-cut` on ext4 and xfs, seeds 70051 and 70052 | 8,839 and 9,195 acknowledged writes survived six rounds |
| Simulator: 350 seeds from 40,010,001 into each of 18 families; 10,001 into the silent one | 6,300 pass |
| The dated and patient twins of the first 30 of each. Silent seeds got only dated ones | 1,050 pass |
| `bugs`: all 169 fixed scripts | 168 are gone. `hot_counter_never_recovers_from_a_pause` was **inconclusive**: the machine's capacity halved while it ran, though the load that it offered did recover |

**Not run, for want of time:** the workload backup, cut-90s, `--logins`, `--weak` and `--shard-late`; `chaos` without options, or with `--backups` or `--global-indexes`;
and 9201, 9206, 9239 and 60007. Nor did the second check run the three drills or the scripts of open bugs. No random load here loses a group for good.

## Repeated on 49cd659

This is the release build of the final server, but for [one fix](../bugs/retries/bug-wide-listing-of-receipts-holds-a-primary.md) that came of this check. Someone who wrote none of the code chose the runs and their seeds beforehand, all but 70113.
Three clusters at a time, the simulator and a full CI shared 23 cores, at a load of 20 to 80. Each run was made once, and no check or limit was changed.

**The hour of faults failed, as did a second run, so there has been no unbroken hour.** In each, a group's removal did not end within five minutes of kills, which is [an open bug](../bugs/retries/bug-many_sessions_keep_a_drain_from_ending.md). No run lost a write or gave a wrong answer.

| Seed | Workloads and flags | Kinds of fault | Faults | Acknowledged | Result |
|---|---|---|--:|--:|---|
| 70100 | all, escrow, skew, lookup, NEW but for queue, cursors, twins, rerun, split, move, build; 3 routers; clocks; meant to last an hour | every kind | 33 | 3,320,986 | **fails** after 17 minutes: `recovery/stuck` |
| 70113 | The same, for the 38 minutes that were left | every kind | 67 | 6,703,999 | **fails** after 30 minutes, in the same way. Three earlier removals took 31, 65 and 123 s |
| 9201 | As before | none | 0 | 53,973 | holds |
| 9206 | As before | as before | 11 | 104,438 | holds |
| 9239 | As before | as before | 9 | 81,634 | holds |
| 60007 | all, escrow, lookup, NEW, move; `--shard-late` | storm-cuts, cut-90s | 2 | 509,686 | holds |
| 70103 | names, births, rerun, split, bulky, move; 4 groups, 3 routers; 150 s | late-router, both storms, swap-group-kills, pause-primary | 7 | 113,081 | holds |
| 70105 | expiry, restore, cursors, births; clocks; 280 s | late-router, slow-clock, fast-clock, storm | 16 | 126,031 | holds |
| 70106 | all, NEW, cursors, names, births, twins, move, build; `--ranged`; clocks | nasty-old-mark, storm, both swaps, rolling-restart, each replace-\* | 8 | 1,033,437 | holds |
| 70109 | bank, escrow, pages, order, split, backup, move; 2 groups; `--weak` | storm, swap-group, pause-router, nasty-empty | 4 | 149,153 | holds |
| 70111 | all, escrow, skew, lookup, NEW, cursors, births, twins, bulky, move; `--logins` | all | 24 | 897,109 | holds |

| Run | Result |
|---|---|
| `chaos --reshape`, seed 70104 | holds: 39 faults, 228,865 operations |
| `chaos --pipelines --restores 2`, seed 70107, 120 s | holds: 34 faults, 91,741 operations |
| `chaos --grey`, seed 70108, 120 s | holds: 29 faults, 108,346 operations |
| `chaos --backups --global-indexes`, seed 70110, 120 s | holds: 21 faults, 105,297 operations |
| `chaos`, seed 70112 | holds: 56 faults, 156,022 operations |
| `power-cut` on ext4 and xfs, seeds 70101 and 70102 | 20,033 and 27,483 acknowledged writes survived six rounds |
| Simulator: 300 seeds from 41,010,001 into each of 18 families | 5,400 pass |
| `bugs`: all 178 fixed scripts | all are gone. But see the hot counter, below |
| `bugs`: the nine scripts that were then open | all show |
| `long-partition`, with only the fuzzers beside it | passes: 8,643 operations rolled back; then 2.36 GB resynced in 37 s with 99% of the rate kept. The main job saw no error, and its longest gap was 1.0 s |
| `prepared-failover`, likewise | passes: 3,001 prepared, and a write after 499 ms |
| `coordinator-loss`, likewise | passes: 10,000 settled in 1.35 s |
| An hour of each fuzz target | [one finding](../decisions/fuzzing.md#an-hour-on-49cd659), since fixed |
| `make test` and `make demo`, in a fresh clone | pass. RocksDB came from this machine's cache |

**The hot counter's script ran twice, as planned, and the run on the quieter machine was inconclusive.** Capacity was 10,185 moves a second before it and 5,369 after. Of 5,092 offered, 5,014 committed late in the run, and it ended 4 s behind.
With capacity unchanged that would have been the bug. Among the other scripts it passed, at 1,488 offered. Capacity has halved in earlier runs too, so two more runs looked for a lasting cost of that load, with no pause.
They found none: a move took 1.1 to 1.3 ms of processor time before and after, while capacity varied by up to two thirds, and the host took up to three cores. But they offered only 1,700 and 2,500 a second, so the halving is not explained.

**On the way to this commit,** a run with seed 8 failed on its backups, which is [another open bug](../bugs/sharding/bug-full_catalog_strands_a_move.md). No random load on real processes loses a group for good; [a test of the router's](fourth-hunt.md) does.

### After the last fix

There was time for little on **b91317c**, the final server. `promises` seed 70120 holds: names, births, rerun, split, many, bank and move, with 4 groups and 3 routers, for 120 s; 7 faults and 154,350 acknowledged.
The 21 fixed scripts that were run, those about retries, misses and losses, are gone. Nothing else above was repeated.
