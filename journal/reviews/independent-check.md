# An independent check of the promises

*2027-01-04 · testing · record*

By someone who wrote none of the code. **No answer was wrong. Two promises about staying available were broken, and were mended.**

## The promises

The brief makes five: a commit is never lost; a reader sees all of it or none; a session sees its own writes and never goes back;
a status settles once; an election takes under 10 s while other groups serve. The documents add that faults cost only time, that reads
are fresh, that retries apply once, that indexes and moves change no answer, and that backups have one time and outlive faults.
[The chaos drill](../../drills/chaos/README.md) has a rule for each of those. Three throwaway pymongo workloads, under kills and pauses, tried what it does not:

- **Keys.** Documents are found by a unique key while transactions swap it, delete and reinsert it, and increment its holder.
  Reads are compared with a `$natural` scan at the same snapshot. It also covers updates that a router answers, leased locks and
  kept pages. With a rogue writer added on purpose, ten of its rules fired.
- **Crowds.** Hundreds of transactions contend, and their group goes down. Transactions in other groups must go on.
- **Gaps.** Unique indexes built on live data, validators, views, `$merge`, imports, `movePrimary`, and a restore into another cluster.

## What ran

Real processes, release builds, each cluster on one machine: an 8-core virtual one, or a crowded one of 32 cores. No kind of fault was skipped.

| Commit | What | Runs | Faults | Operations | Violations |
|---|---|--:|--:|--:|---|
| `ecd6e18` | chaos, with every option; seeds 910401-5 and 910411-18 | 13 | 689 | 2,557,744 | **one**, the backup below |
| | keys; gaps | 6; 2 | 285; 112 | 1,152,136; 132,738 | none |
| | crowds | 6 | 24 | 96,798 | none, but **a staged crowd** stalled another group |
| `8633a72` | chaos, with every option; seeds 930401-6 | 6 | 332 | 1,325,885 | none |
| | keys; gaps; crowds | 2; 1; 2 | 84; 49; 8 | 408,590; 44,643; 40,499 | none, nor in the staged crowd |
| `ee257e4` | chaos, seed 910418, to test the mend; gaps | 1; 1 | 51; 67 | 296,863; 82,612 | none |

The three staged drills passed on the first two commits. On `8633a72`, 3,001 prepared transactions settled in 0.7 s, and a dead router's
10,000 in 1.6 s. A primary cut off for 90 s rolled back 3,874 operations, and a resync of 2.4 GB left 99.5% of the throughput.
`failover` passed too, though a paused primary took a median of 1.2 s to replace there, against under 0.5 s beside the crowds.

## What broke

1. **One group's outage stalled transactions in another** (promise 5). 300 transactions lost a conflict just as a group that they read went
   down. Their reruns filled the router's turnstile, and a transaction that touched only a healthy group waited 8.5 s behind them.
   The drill's probes are single writes, which never meet the turnstile. After `439f1ff` the same script gives 0.2 s.
2. **A backup that began while every router was away gave up at once**, though they were back in half a second and the documents
   promise four minutes. Starting one with the routers dead showed it on `ecd6e18` and `8633a72`. After `ee257e4` it finishes.

## Not covered

- More than nine groups, links between real machines, the customer's 70,000 writes a second, and drivers other than pymongo.
- Logins and TLS under faults, exports, vouching, and limits of minutes or hours: old versions, receipts, a silent client's locks.
- That data ends up even, and that a majority has synced at the very moment of a reply.
- The keys workload met no commit with an unknown outcome, and no counter showed how often it used leases or the router's answers.
- Commits after `ee257e4`.

**After the last fixes**, others who had written none of this ran three more chaos seeds, once each: 910418 and 353383 on `10b63ff`, and 78853784
on `e17607f`. They recorded 737,000 operations under 135 faults, with no violation.

## A second check, of the work for the full peak

By someone else who wrote none of it, on the commits after `fb8c88d`. **One change gave wrong answers, and one new promise had a hole. Both were mended.**

The promises are as above, and one more: no two groups can hold up a write in a third through a global index. Three more workloads were written for what had changed:

- **Pages.** Twelve writers take numbered steps: updates, changes of shard key, and transactions. Other drivers, through any router, read sorted
  pages, counts and sums over all groups. Each read must equal every writer's documents after one step, no earlier than the last that was acknowledged,
  or shown to anyone, before it began. Clocks jump, primaries and routers are killed and paused, ranges move, and groups are added and drained.
- **Hot.** Up to 120 clients work on six counters that sum to zero, with locking reads, shared increments and batches.
- **Cold.** Documents fall out of a tiny cache between writes, so that primaries read ahead. Each client knows every count that it should see.

Each fires when a client cheats on purpose. A staged run also sends 54 kinds of request as the first after a handover that their router has not heard of.
It finds the hang that `61669e0` mended, and nothing after that.

| Commits | What | Runs | Faults | Operations | Violations |
|---|---|--:|--:|--:|---|
| `bdbaad5` | pages | 3 | 67 | 721,810 reads | **484** |
| `d141e6c` to `61669e0` | pages, with those three seeds among them | 11 | 307 | 2,927,296 reads | none of a promise; see below |
| | chaos, with every option; seeds 2104101-6 and 2104201-4 | 10 | 591 | 2,742,522 | none |
| | keys and hot | 8 | 161 | 616,828 | none |
| | crowds, and the staged one; gaps | 5; 1 | 14; 23 | | none |
| `d5ff3e1` | cold | 1 | 20 | 1,144,842 | none |
| `8fcbca2` | chaos, with every option; seeds 2104301-4 | 4 | 253 | 1,034,243 | none |
| | keys and hot; cold; gaps; crowds | 3; 1; 1; 2 | 54; 14; 19; 5 | 194,259; 523,830; 25,499; 34,074 | none |
| | pages | 23 | | | none in the 19 that ended; see below |

On `61669e0`, 3,000 prepared transactions settled in 0.8 s, and a dead router's 10,000 in 1.4 s.

### What broke

1. **A kept page missed acknowledged writes** (promises 2 and 3), with no fault at all. A read does not wait for a prepared document that
   fails its filter, so it does not fetch it. The transaction then committed beneath the page's time, and since `da94adc` a page ignored entries
   from before its time. When a later update made the document match, nothing told the page. It was found by reading, and the pages workload shows it
   within 12 s. The simulator and the chaos drill had both passed. `d141e6c` lets any new entry end the page.
2. **An index that became global in two groups kept two keepers in three** (promise 5), since keepers changed only when the groups had
   doubled. Those two could then hold up the third's writes. `8fcbca2` gives it its third keeper, and 2,200 simulator seeds passed with that.

**The pages workload was itself wrong at first.** Twice it saw a read show a writer's later step without an earlier one. The read had overlapped
both, and the two shared no document and had gone through different drivers and routers, with clocks apart. `fb8c88d` does the same. Nothing promises that
order: a write commits above what *its driver* has seen. Now half the writers pass `$clusterTime` between their drivers, and the old rule binds those; none broke it.
The others are excused only in just that case. The first of the two records lacked the times to prove that it was one.

**Four runs of it also stopped, with a new group's first primary dead.** Short pauses had caught that node just as `add-group` exited, and the kernel
sends SIGHUP to a stopped process whose starter exits. A staged run did the same. The workload was changed to pause nothing during `add-group`, and those seeds then passed.
That hid a defect of ours, which `bbfcdcf` mends; the pauses are back in [the last check](#a-last-check-after-bbfcdcf).

### Were the changed fault tests as strict?

| Test | Change | As strict? |
|---|---|---|
| Scripts `deposed_keeper`, `retiring_generation` | A fourth group, since a value now has three keepers | Yes. Each still fails with its rule switched off. |
| The simulator's check for leftovers | Waits out a move that began while old copies expired | Yes. The deadlines are the same, and a copy that outlasts that move still fails. |
| The simulator's workload | Reads by unique key, backups, heirs, fills in steps | Yes, and every rule is still caught. But a seed now draws other operations, so those in `failed-seeds.txt` need not replay their stories. |
| `long-partition`, and cuts on a fleet | Starts again if the lead moved before the cut; a stall is no longer taken for a cut | Yes. Nothing has been sent by then, and no limit changed. |
| `test_inserts_go_on_while_a_keeper_has_no_primary` | Also stops two groups | Stricter. |
| The model of read locks | Adds notices | Stricter. |

**Not covered:** `4a4ec91` and later, the build with its recorded profile, `long-partition` on these commits, sparing busy groups (read, but never set off), more than about ten groups, and logins.

## A third check, of the final build

By a third person who wrote none of it, on `f98e6bb` as it is released, with its recorded profile. **No promise was shown to be broken. One run
failed, and its record points to the checker.** The list of promises was drawn up again. Only the new text of promise 4 had no workload, so one was written:

- **Fates.** Transactions are run again under their old IDs through other routers, while ranges move, groups are drained, and processes are killed
  and paused. Statuses are asked with and without tokens, and race the commits. On `2f51907`, 883 second runs committed in 8 s.

Each seed ran once, most on 6-core virtual machines, with no kind of fault skipped. Six runs could not get their port, and were started again.

| What | Runs | Faults | Operations | Violations |
|---|--:|--:|--:|---|
| chaos, with every option; seeds 2200001-4, and 4004 and 4024 unchanged | 6 | 383 | 2,145,544 | none |
| fates, with 1,253 moves and 17 drains | 5 | 74 | 348,705 IDs, and 746,263 second runs | none |
| pages | 4 | 107 | 927,953 reads | **one**, below |
| keys and hot | 3 | 52 | 203,955 | none |
| cold, once with ranges moving | 2 | 34 | 1,553,156 | none |
| gaps; crowds, and the staged one; 54 requests after a handover | 1; 2; 1 | | | none |

3,005 prepared transactions settled in 0.8 s, and a dead router's 10,000 in 1.5 s. A primary cut off for 90 s rolled back 4,073 operations, and
a resync of 2.4 GB left 99.4% of the throughput.

**Pages, seed 2200030, reported one read that went backwards.** The read before it had waited 42 ms, just after a clock jumped, and showed a writer's
step 5913 without 5912. Those used different drivers, and the replies' times prove that they committed in that order, as nothing forbids.
But step 5915 hid the same document, so the checker took the page for 5915, and blamed the next read for showing 5914. The other eleven writers' rows agree with
the earlier time. Reads' own times are not recorded, so this is an inference. The checker was changed to credit such a page with the earlier step. It then passed that same
record, and still caught cheating clients and the bug in `bdbaad5`. The last check, below, found that change too loose.

| Changed test | As strict? |
|---|---|
| Pages excuses steps in the other order | For every promise, yes. It is looser only about an order that is not promised. |
| Pages paused nothing during `add-group` | **No.** It dropped those pauses for every process. Two runs here spared only the command's own children, and made 78 such pauses. The cause was also ours: a node that was paused as `waybill cluster` exited died of the hangup. Since `bbfcdcf` it ignores that signal. |
| Cuts on a fleet, `b204e91` | Yes. A wrong guess about the cut can only fail the drill. Its new starts are printed, but not limited. |
| `deposed_keeper`, `retiring_generation` | Yes. With its rule off, the first gives the stale answer, and the second lets the write through. |
| The simulator's check for leftovers | Nearly. A move that begins at the end can stretch its 20 minutes by up to 90 s. |
| `test_inserts_go_on_while_a_keeper_has_no_primary` | Stricter. The old case is kept. |
| The simulator's check for rest, `6480aa3` | Yes. With a catalog backup frozen in 1,500 runs, the old check and the new failed the same 1,142. |

**Not covered:** a second run after a drop, links between real machines, more than about ten groups, logins, and limits of minutes or hours.

## A last check, after `bbfcdcf`

By a fourth person who wrote none of the code or the checks. **No promise was broken.** Each seed ran once, for 150 s, on a 6-core virtual machine.

| What | Runs | Faults | Operations | Violations |
|---|--:|--:|--:|---|
| chaos; seed 2300001 with `--reshape --global-indexes --groups 8 --backups`, 2300002 with `--grey --pipelines` | 2 | 88 | 219,469 | none |
| pages, again sparing no process during `add-group`; seeds 2300011-14 | 4 | 129, and 9,440 short pauses | 768,611 reads | none |

169 of those pauses fell during `add-group`, but only 4 on its own children, so the mend rests on a staged run: a node is paused and its
starter ended. The node dies on `bdbaad5`, and lives on `bbfcdcf`.

**Seed 2200030 did not go backwards.** The later read showed all that had been acknowledged before it began. It also showed steps of four other writers
that the earlier read lacked, and not 5915. So, given that each read has one time, the earlier one's was below 5915's commit, and it cannot have seen that step.
It showed 5913 without 5912, and the replies' times confirm that order. No document had promised the other; since `f910cd7` the guarantees say so.

**The third check's change to the checker was not as strict.** It credited a page only with the steps before the first that might be missing, and so forgot
a later step that the page had plainly shown. A made-up record, in which one read shows a write and the next does not, failed the old rule and passed the changed one.
A page is now credited with the last step that it must have included, however it is explained. That fails the made-up record, and passes all 221,323 reads of
seed 2200030, with less credit for 4 of them rather than 220. The four runs above were judged by it.
An independent check found this rule **nearly, but not quite, as strict as the original**: on 99,006 random made-up records it failed every wrong one that the original
failed, and no right one. But it passes a hand-made record that goes backwards, where a third, overlapping read rules out the other order that excuses a page;
the original fails that record, with or without the third read, and the gap, which touches only pages given less credit, is still open.

**That doubt is settled as far as it can be.** The record and that checker are gone, so neither seed 2200030 nor the other pages that were given less credit can be judged again.
But the story has been staged: `a_read_that_shows_a_later_write_without_an_earlier_is_followed_by_none_that_goes_back`, in `router/reads.rs`, gets a read that shows the later step without the earlier, as was
inferred. No read goes back after it, from a router that has heard nothing, in a transaction or across an election. Nor can one: a write is shown only once it is majority-committed or decided, and
every later read or roll call starts at or above that (`shard/src/acknowledged.rs`). The `promises` drill's `pages` has no such gap, since it excuses no order. With seed 2200030, jumping clocks,
11 faults and `order`, `indexed` and `advance` beside it, it held over 180,093 operations at a200c8f.
