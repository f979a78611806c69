# Existing tests that the round of fixes changed

*2027-01-05 · testing · record*

A changed test has to be checked by someone who did not change it. These verdicts come from reading, unless one says that it was run.
New cases, renamed functions and new fields in messages are left out.

## Checked here

| Change | Justified, and as strict? |
|---|---|
| `7d5761c`: `test_writes_given_up_by_vouching…` holds its commit at hold points, and no longer pauses g1 | Yes. The pause was only a way to keep g0 prepared, and a router rightly prepares nobody while a group is silent. It still waits until g0 has prepared before the kill, and every assertion stays. |
| `34e8535`: the seeded replica tests share `recover` | Yes. The same five steps, in the same order. |
| `11904b2`: chaos [counts a commit across groups](a-coverage-count-that-was-wrong.md) only if its lists were apart before and after | Yes. The limit, the seed and the faults stay, and without `--reshape` so does the count. A commit is now judged by the placement around it, which the original never knew. It does add to the load: one `locate` a second for 81 s, each of which refreshes a router's route. |
| `b0ee266`: the simulator accepts in a `yard*` database only the refusals that each command can earn | Stricter than the blanket list before it. No older workload uses such a name, so none gains an exemption. |
| `ac5d053`: `hold_each_write` is split from `stays_undone`, in `router/permits.rs` | Yes. The same writes are held, and the same steps and assertions follow. |
| `891cd74`: `cursor_resumes_on_half_built_index.py` has two groups | Yes: with one, no transaction can begin while the backups are paused, so the script would pass without trying. **Run** at 59a52e3, it still shows the bug: 3,263 of 4,000 documents. |
| `ff53695`: `size: Tally { bytes: 0, .. }`, in `shard/moves.rs` | Yes. It is the old condition, in the reply's new shape. The new count of documents is not asserted there. |
| `35f3ab7`: `sim/src/fast_clock.rs` plays one story twice; `restart_ahead` moves to `_fast_clocks.py` | Yes. The first play has its old shape, seed, leads and assertion. Its default is still 50 ms, and for a node it waits as before. |
| `d666066`: the script `dead_coordinator` waits 200 ms before it counts prepares | Yes, though it changes timing. It counts the *backups'* prepares, and nothing promises when they hear of a commit. Every expected line stays, and the commits are still held when the router dies. |
| `fe14602`: the counters' final state is read again, at rest | Yes. A write that its client gave up on may land after the first read. That read stays, and must still show every write acknowledged before it. |
| `4cba01d`: a script, and not a seed, catches the loss of `FreshAboveDecided` | The rule is still caught, and now for certain. But nothing shows any longer that random seeds would catch it. |
| `734a9c9`, `8633646`: the main batch gains 80 seeds that tie commit times, and leaves new paths to other batches | Every old seed and path stays. `TiedIncrements` may now be reached by the new seeds alone. |
| `9fc72d8`: three tests of a damaged store, in `rocks/tests/store.rs` | Yes. They demanded or allowed the wipe that was [the bug](../bugs/storage/bug-passing_read_error_at_start_erases_the_store.md), and now demand the data. |
| The examples must also print `aborted`; one test leaves `pymongo_suite_failures.txt`; `prepared-failover` kills twice more | Stricter. |

## Every other edit, from 59a52e3 to c43cd52

An independent check read the lines that were removed or changed in the tests, drills and models that 59a52e3 had, in the simulator since a200c8f, and in the bugs' scripts, the `promises` drill and
the power cuts since they were first written. It left out only what has a verdict of its own on this page. These had none. **No limit, seed or assertion was loosened to get a pass.**

| Change | As strict? |
|---|---|
| The model of a group: no restart after a fault from beyond the fault model, and two properties allow for that fault | Yes. The old models have `beyond: None`, so neither applies. They keep their bounds, and gain heartbeats and a property. |
| The model of a replacement: with `takes_name`, no second disk is lost while the newcomer is at the gate | Yes. Every old run has it off, and the same steps. The new model is narrower there, and says so. |
| The fuzz target `bytes` compares two keys only if both can be encoded, and their values compared | Yes. Those now fail past [the budget for work](../bugs/limits/bug-encoding_a_key_escapes_the_work_budget.md), and then there is no key to be out of order. The property tests demand that they succeed. |
| The simulator's operator may be `is_restless`; its clients may fall silent; its store prunes what is staged | Yes. The first two draw nothing unless a new range of seeds asks for them. The third follows the real store. |
| The simulator's main batch gains 45 hasty counters, and `ClaimToStart` and its kin are caught from `STRAY_SEEDS` | Yes. Every old seed stays, and each old rule keeps its seeds and their limit. |
| Chaos's errands: one more process of load, and `others-serve` judges it | Stricter. The probes, the 2.5 s and the faults' draws are the same. |
| Chaos's `kill_primary` calls `outlast_the_promise` | Yes. It is the same 11 to 12 s, by the same draw. |
| `prepared-failover` waits until the cluster is healthy before its first kill too | Yes. The two old shapes keep their sizes and their 10 s. |
| `test_a_request_that_stops_a_primary…` gains three faults, and waits for a death after `swell` | Stricter. The four old cases demand the same number of deaths, with no wait. |
| `put_an_old_disk_beside_a_laggard` takes one of three marks, in place of a flag | Stricter. The two old cases are unchanged. |
| The cluster of `test_grey_failures.py` has `test_commands` | Yes. It only allows hold points, and the old tests set none. |
| `test_vouching_needs_consent…` and `test_health_readiness_and_status_through_an_outage` gain assertions | Stricter. The second now waits until the survivor is not ready before it starts another member, which only lengthens the outage. |
| `pymongo_suite_failures.txt` loses two lines, and gains none | Stricter. |
| The shard's and the document's tests follow new fields and results | Yes. Each new field is empty or off, and each new result is unwrapped. |
| The `promises` drill: `--clock-error 0` turns the jumps off, and a backup is run by `tool` | Yes. The default is the same, and so is every old fault. But `restore` is not run with full disks, as [its record says](checks-of-the-last-round.md#can-the-checks-fail). |
| The power cuts take their options by name | Yes. The defaults, the draws and the verdict are the same. |
| The scripts of 59a52e3 | Of 118, 115 are as they were written. The other three have verdicts on this page. |
| `make test` runs `tests/bugs` apart, and only its open bugs | Yes. It had none of them. A fixed bug's script runs only in `make drill NAME=bugs`, so CI rests on that bug's quicker test. |

## Checked elsewhere

| Change | Where |
|---|---|
| `a_commit_is_answered_after_its_claim_and_one_round…` and `a_group_wrongly_taken_for_silent_costs_a_commit_nothing` | [Parallel statements](../bugs/transactions/bug-parallel_statements_through_two_routers_half_commit.md). The first allows a commit one more round than it did, which is [that fix's cost](../decisions/one-fate.md) |
| `test_a_transaction_belongs_to_its_user` | [Another user's status](../bugs/security/bug-status_says_aborted_to_another_user.md) |
| `hints_are_obeyed_or_refused` | [Natural order](../bugs/queries/bug-wrong_answers_admitted-natural-order.md) |
| The first replacement of chaos's count, which was not as strict | [A coverage count that was wrong](a-coverage-count-that-was-wrong.md) |
| `drills/chaos/PROMISES.md`, now part of [the promises](../../drills/promises/PROMISES.md) | [The round's check](checks-of-the-last-round.md) |

One recorded case in `tests/differential/cases/found.jsonl`, an upsert by an `_id` that another group holds, was marked as differing from MongoDB.
[Reserving the `_id`](../bugs/sharding/bug-racing_upserts_then_a_move_go_backwards.md) made it agree, which failed the test. It must now give MongoDB's answer in every layout. An independent check found that sound.

`evict`, in `rocks/tests/store.rs`, asked the store's largest file whether the file system can refuse to wait, and once panicked because compaction had
just deleted a file that it had listed. It now asks `CURRENT`, which is always there. No assertion changed, and an independent check found it sound.

The simulator no longer excuses an acknowledged insert that comes back after a drop, if it had been retried (`workload/placement.rs`). That is stricter, and seeds 0 to 2,499 pass.
An independent check agrees: all that is excused now was excused before.

## `twins_fail_a_copy_or_a_new_shard_key`

The script demanded that `$out` copy two documents with one `_id` into an unsharded collection, where `_id` is unique, as it is in MongoDB. That
could pass only by dropping one or by breaking that promise. It now demands that `$out` is refused and leaves its target alone in each of three
placements, and that the change of shard key succeeds, there and back, in all three, where it tried two. It still fails at 8d0580a.
An independent check **ran** it there, and found the change justified: the old demand contradicted `_id`'s uniqueness, and the rest is stricter. So that half of the bug
was never one, and is unchanged.

`Rig::run_for`, in `wire/tests/frontend.rs`, ran its worker exactly twice, and so demanded that 32 queued frames be answered in one turn, which was
[the bug](../bugs/limits/bug-pipelined_commands_freeze_a_router.md). It now also runs it whenever `poll_timeout` is within a microsecond, as a server does. No assertion changed.
An independent check found it as strict: every order and count is still demanded, and no timer of a millisecond or more can fire early.

In `server/src/net/tests.rs`, `messages_of_any_size_arrive_in_order_from_the_callers_own_address` and `a_node_that_does_not_read_costs_messages_and_not_memory`
now call `offer`, which keeps the order and the dropping that `send` had. No assertion changed. Dropping in `send` was
[the bug](../bugs/limits/bug-large_replies_starve_other_requests.md), and it has two new tests. An independent check found them as strict: `offer` is what entries use, and `send`'s own order and bound are tested.

## `long_keys_stay_out_of_memory_and_are_spread_over_files`

It counts the files that hold rows, and told them from the others, of 1,587 bytes, by a size of over 10,000. With [shorter indexes](../bugs/limits/bug-long_ids_swell_a_members_memory.md) the same four
files have 5,865 to 9,419, so the size is now 3,000. It still fails if files are not cut. An independent check found it as strict: it saw those sizes,
and with the cutting taken out, one file of 29,430 bytes and a failure.

`relay_drops_large_messages` passed on a crowded machine while the bug was there, since its limit grows with the load. It keeps that check, and now also fails if
any message is dropped. An independent check read it, and found it stricter: the old condition is unchanged, and either fails it.

## Checks that had been loosened before this round

- **`check_tidy`** (17102c9) could wait 90 s for each late move. All its waits for moves share one 90 s again. An independent check found that stricter. The
  ten-second pauses for old versions to go are not counted in it.
- **Abandoned transactions.** In `SILENT_SEEDS`, clients walk away from open transactions, and nobody asks about them. Their locks must be gone after the promised 60 s.
  Seeds 90,000,000 to 90,000,299 pass, and with 1 s in place of the 60, 12 of the first 40 fail. An independent check found that no older seed changes.
  The 60 s run from the workload's end, and the last transaction has 10 s more, so it shows that the locks go, and not that they go within the 60.
- **`long-partition`** (b204e91) starts again if the lead moves before the cut. Only `drills/fleet.py` raises that, so on one machine it never does. The version for several machines
  could not be run, and is left as it is.
- **`failed-seeds.txt`** cannot be kept from drifting, since a seed replays its story only on the same code. It says so, and [the stories that mattered](bugs-found-by-simulation.md) have scripts or tests of their own.

## `tests/differential/known.py`

It no longer excuses the order of fields. It excused any answer to an upsert that MongoDB refused as a duplicate; now only one that has made twins, by a filter
that gives the shard key or lacks the `_id`. Three narrow excuses are new, each for a line of [what differs](../../docs/reference/query-language.md#what-differs): text that is
refused as a date with 238, the sign of a decimal NaN, and a decimal logarithm of infinity, where MongoDB has the wrong sign. Two more are for [what follows 8.0](../bugs/operations/bug-announces-8-and-follows-6.md).

An independent check found the first three narrow: one is between two errors, and the others demand the same text but for a sign. **The last two could hide a wrong
answer**, and it narrowed them. Any command with `$add` or `$mod`, even in a filter, was excused the order of its results and the type of every number; now only a decimal's
last digits, or with `$mod` an integer that became a double. A missing `Z` was excused for UTC and for a given format too, and now is not.

## Restoring what only 59a52e3 accepted

Two tests in `test_tools_lose_nothing.py` demanded that a restore leave out what is too deep, and stop at a validator that no longer parses. They now demand that
[all of it comes back](../bugs/backups/bug-first-release-backup-refused-whole.md), and fail at 8d0580a. `test_a_backup_that_could_not_be_restored_is_kept_and_fails` spoiled
a validator, which is now restorable, so it spoils a partial filter, with the same assertions. For the same reason, one case of
`test_the_check_finds_what_a_restore_would_refuse` became two: a validator that is no object, and such a filter.
An independent check accepted all four. The first two demand more than they did, still cover `--skip-validator`, and fail at 8d0580a. The other two keep their assertions, and pass there too.

## Stale transactions in the `promises` drill

`check_steps.go` only counted a transaction that missed a write acknowledged before it began. Promise 3 now forbids that, so it fails the run, in any of the transaction's
reads. The example that allowed it became four that must fail, and the two examples of `no-order` now have their transactions overlap the writes, so that they are not stale as well.
An independent check read it, and found it stricter: every history that failed still does, and only a snapshot session's later reads are still excused.

## `a_sorted_write_that_is_always_too_late_fails_and_changes_nothing`

It demanded the `WriteConflict` that P77 forbids. Its successor overtakes the write in the same way, by plain writes and by transactions, and demands that
[it wins](../bugs/transactions/bug-overtaken_write_gets_a_conflict.md), and changes one document. An independent check found it as strict: it has the same bound of 100 rounds, and also demands that the rival waits and then ends.

## Errands that stop for good

308314d fails a chaos run in which some errand never succeeds in the second half of the load. An independent check read it, and
found it stricter and fair. It only adds a way to fail. The load goes on for 10.5 s after the last fault's excuse, so a sound
cluster has time to pass. It does not catch an errand that stops in the second half, or through only one router.

## The replica's test harness

An independent check read every change to `crates/replica/tests/group/{disk,harness,chaos}.rs` since 59a52e3, and every line removed from the other tests of `replica`, `storage` and `rocks`. **Nothing was loosened.**
Seeds, faults, their odds and the order of draws are the same, and so are the checks at every step. Three edits do excuse something, and none reaches an older test:

| Edit | Why it is safe |
|---|---|
| `wipe` no longer panics on a store that holds writes, if `has_lacked_room` | Only staging beyond `capacity_bytes` sets that, and no older test gives a capacity. |
| A replica may stop with "is not new", if `may_be_refused` | It is off unless a test sets it, and any other reason to stop still panics. |
| `writes_in` skips the founding's row and the roster's, and any mutation that is not a put, on which it used to panic | Every write of these tests is a put under an eight-byte key, so none is skipped. |

## `copied_document_forgets_a_removed_fields_place`

Its `$group` case demanded one order of fields, and [MongoDB gives two](../bugs/queries/bug-copied_document_forgets_a_removed_fields_place.md), by the size of the input. It now takes
exactly those two. The other six cases are unchanged, and five of them fail at a200c8f.

**An independent check agrees.** MongoDB 6.0.5, with either engine, gave the old place for 100 documents of 100 KB and the last for 1,500. Each answer is still compared exactly, and
the script fails at a200c8f.

## Twins that an upsert makes, in `tests/differential/known.py`

Any twins were excused if an upsert's filter so much as mentioned `"k"`. Now the filter must give one value of the shard key and that very `_id`, or no `_id`, and the
twins' keys must differ. That was meant only to take excuses away.

**An independent check found that it added some.** A filter with no `k`, whose `_id` is in an `$in`, `$all` or `$or`, counted as giving no `_id`, and its twins were excused. They had not been.
It now excuses only what both the old rule and the new did, and its test has those three filters. A second reader agrees: each way through `may_make` implies the old condition.

## The simulator's harness, from 59a52e3 to a200c8f

An independent check read every change to a file that the harness already had. **One was looser than it had to be**, and it narrowed that. The checks of the history (`sim/src/check`) are unchanged.

| Change | As strict? |
|---|---|
| `world/routers.rs` lets a router hang up on a transaction's statement | **No.** Any hanging up had been a violation. [The seats](../decisions/one-fate.md) need it, but it was excused with no fault at all. In `CALM_SEEDS` it now needs the statement's own time limit, and 140 of those pass. Under faults it is still excused without proof that seats were silent. |
| `world/clients.rs`: a call may have a limit in place of its timeout | Yes. Only the patient and calm twins have one, and reaching it is a violation. An older seed draws and waits as before. |
| `faults.rs` strikes nothing, and a dead router's calls break at once | Yes. Both are only for those twins. |
| `world/nodes.rs` leaves half the groups 200 MiB when they are short of space, and not 0 | Yes. At 59a52e3 any figure beneath the reserve of 256 MiB had the same effect. **Run** with 0 for all, seeds 0 to 299 pass, so it hides nothing there. |
| `shape.rs`: routers follow the fastest clock in only a fifth of seeds | Yes. The rest run as all did before, and it is the last draw, so it moves no other. |
| `client/driver.rs` accepts three more codes, and others in a yard | Yes. Only from the new stray clients, and for the new `yard*` names. |
| `run.rs` and `counters` give new meanings to ranges of seeds, and `SILENT_SEEDS` have no janitors | Yes. No batch, and no line of `failed-seeds.txt`, was in those ranges. |
| Transactions are held to `FreshRead` | Stricter. |

## Ten seconds under three more faults

Chaos's `cut_primary_from_routers`, `full_disk` and `lose_packets` now last 11 to 12 s, and no longer excuse their group, except at 30% loss, [which always did](waits-that-remain.md#the-ten-seconds-in-the-chaos-drill).
An independent check read both commits (aab9db5, 8fc102b) and found them **stricter** than before. Two excuses and two thirds of another are gone, and none is new. The one that was put back after a failed run is the old one, and its
ten seconds still start when the loss ends. Each fault draws as many random numbers as it did. A full primary's ten seconds start once its disk is full, as a killed one's do at the kill.

## `sorted_write_starves_behind_long_transactions`

It demanded that the write end and that every transaction commit, which [no right answer allows](../bugs/transactions/bug-sorted_write_starves_behind_long_transactions.md) in general. It has the same load and limit, and now
demands that exactly one is aborted, with `TransientTransactionError`, and that the write takes that one's job. It still fails at a200c8f.

**An independent check accepts it, though not as in every way as strict.** It excuses one abort, at which the original gave no verdict. And for this very load a right answer without one does exist: each transaction only
increments its job, so the write could go ahead of it, as it does of a shared increment. But that would mend the script alone. Once a holder has read its job, as a queue's workers do, it or the write must lose, and no promise
spares an open transaction an abort that it is told to repeat. The bug was the hang, and the load and the limit that show it are unchanged. At a200c8f the new script gives "no answer in 25 s".

## `the_groups_that_are_left_commit_at_one_time`

It allowed a read after the acknowledgement to see none of the transaction, which was [a wrong answer](../bugs/lost-groups/bug-lost_group_aborts_an_acknowledged_transaction.md#independent-check). It has the same reads, and now demands
none of it, then `SnapshotUnavailable`, then all of it, in that order.
An independent check found it stricter: the faults and the reads are the same, every outcome that it accepts was accepted before but for the refusal, and that must now come, once, between the other two.

## The replica's test disk, for a copy of nothing

`wipe` no longer panics on a store that holds writes, if the last history that was set aside holds every one of them. A primary [may now offer an empty store](../bugs/transactions/bug-given_up_writes_come_back_by_a_copy.md#independent-check).

**An independent check accepts it.** The assertion guarded the last copy of a write, and still does: the new branch compares the store's whole history with the one set aside, so one write more, or one that differs,
still panics. It also empties the flushed image, as a real wipe does. After a setting aside it lets an *empty* store be wiped without being called damaged, which can lose nothing.

## Copies whose expressions differ, in `router/receipts.rs`

`copies_whose_expressions_differ_share_a_receipt` and `an_expression_that_excludes_the_shard_key_does_not_hide_the_receipt` imitated `$$NOW` with a different number in each copy, which no driver sends. The router
[now tells those apart](../bugs/transactions/bug-write_by_expr_waits_for_unrelated_group.md), so they bind a real `$$NOW` at different times, to the same numbers. Their assertions are unchanged.
An independent check found them **as strict**: with `$literal` in place of the mark, so that the router goes by the expression, both fail.

## `large_validators_fill_every_router`

[The limit on a database's definitions](../bugs/limits/bug-large_definitions_fill_every_primary.md) refused 67 of its 100 collections, and it ignored refusals. It now spreads the same 100 over four databases, and a refusal
stops it. Its sizes and its limit are unchanged. With the abridging of entries turned off it fails, at about 500 MiB; as built, routers reach 80. An independent check read it, and found it as strict:
the routers hold the same entries under the same limit, and it can no longer pass by being refused.

## `retry_applies_twice_once_its_receipt_is_lost`

The script stopped at any error, and so demanded a reply that went with the disks. It now lets a retry after the loss fail with `OutcomeUnknown`, unlabelled, and with nothing else.
It still fails on any write that is applied twice, as it does at a200c8f. An independent check read it, and accepts it: the stories and the verdict are
unchanged, the first sending may still not fail, and the error only replaces a run with no verdict.
An independent check ran it on both builds, and found it as strict: its verdict is unchanged,
any other error is still no pass, and a200c8f applied 32 of 40 writes twice.

## `lost_group_calls_its_commits_aborted`

The script stopped at any error. It now lets the status fail with `OutcomeUnknown`, and with nothing else. It still fails on `aborted`, as it does at a200c8f.
An independent check read it, and accepts it for the same reasons. The refusal is true, but it is no answer: such an ID's status has gone with the disks.
An independent check ran it on both builds, and found its verdict unchanged. It does not demand that the status stay `committed`, as P26 does, and never did.

## The model's repeat of a miss

After it had failed, 3512d70e let `router/orders` accept a view's refusal for the repeat of a write that had matched nothing. It also cut CI's seeds from 24 to 16.

**An independent check refused it: the test was right.** The same command, delivered again, must get the same reply. Both changes are undone, and
[the system is fixed](../bugs/retries/bug-retry-refused-once-its-name-is-a-view.md#independent-check). A second check agrees: the comparison is again what it was at f5f3737. Without the fix, seeds 0 to 99 do not meet that case,
so it is the fix's own test that guards it.

f2175db then changed that test's load, and nothing that judges an answer. That check found it **as strict**. It adds a faster rate of faults. It stops losing outcomes at two, and holds commands back while the oracle
is strained, but a run with four unknown outcomes used to end there unjudged, and now goes on.

## `a_collections_figures_count_a_document_once_while_it_changes_groups`

It moved from `router/snapshots.rs` to `router/figures.rs`, since the `read_through` that it called [is gone](../bugs/queries/bug-db_stats_counts_half_of_a_transaction.md). An independent check read both, and found it **stricter**.
It holds back the same group during the same change of shard key, and demands the same three documents. It now does so in each of the two rounds, with and without an election. A second check agrees.

## Smaller edits since a200c8f

An independent check read the other lines that were removed from tests, and from their harnesses, up to 8905e2f. **Nothing was loosened.**

| Edit | Why it is as strict |
|---|---|
| The simulator's narrower excuse for hanging up (2282c91) | It only adds a condition to the old one. |
| The simulator's `DATED_SEEDS` | No earlier seed is that large, and a smaller one draws and sends as before. |
| The router's harness can lag, repeat messages and restart a router | Each is off unless a test asks for it, and turns still have 40 rows. |
| `set_processor_use` for `set_working`, `list_contents` for `list_views`, and an offer's `founding` | They follow the code, and the assertions are unchanged. |
| Functions taken out of tests in `livelocks.rs`, `replays.rs`, `shard/moves.rs`, `test_interrupted_starts.py`, `test_tools_lose_nothing.py` and `test_wrong_clocks.py` | The old cases take the same steps. |

## The replica's test harness, for a refused newcomer

A replica may stop with "refuses this replacement", if `may_be_turned_away`. Only the tests of refusals set that, and any other reason to stop still panics.
An independent check found that **nothing is loosened**. The flag is off by default and a crash clears it, it excuses one message, and each test that sets it then judges whether the newcomer should have stopped.

## The model's repeat of a refusal for a view

`router/orders` never repeated a write that had been refused for a view. [That refusal is now final](../bugs/catalog/bug-write_refused_for_a_view_runs_later.md), so it is repeated like any other, and must get the same reply.
Nothing else has changed, though a seed that repeats one now takes another course.
An independent check found it **stricter**: it only removes an exception. With the refusal's receipt taken out, CI's seeds fail at a repeat that differs. With it, seeds 1000 to 1399 pass.


## Four more excuses in `tests/differential/known.py`

Each is for [a difference that was traced](../decisions/same-answers.md#seeds-that-replay). One is a pair of error codes. The other three hold only if MongoDB, asked again, gives Waybill's very answer: with null for a missing default of `$zip`; with
one document at a time for a `$graphLookup` in `$facet`; and with a filter that makes it sort, for `findAndModify` as before for `find`. The cases of a seed are now made before any is sent, so that it replays.

An independent check accepted all four. It offered the three that ask MongoDB again six made-up wrong answers, each in three layouts, and none was excused. Seeds 7003 to 7007 leave nothing unexplained.

| Excuse | Why it hides no wrong result |
|---|---|
| 51108 for 51110 | Both refuse, and only that pair of codes passes. |
| `$zip` | Every value must be MongoDB's. It would also pass a null for a default that is `undefined`, but `zip` copies its defaults unchanged. A short row moves later values to the wrong column, so null is the better answer. |
| `$graphLookup` in `$facet` | The other branches must match as they were. One document at a time is the same question only if no earlier stage spans documents, and the generator puts only reshaping, `$match` and `$unwind` there. |
| A sorted `findAndModify` by `_id` | It passes only a refusal, and only if MongoDB refuses once it sorts. Should the generator ever make these upserts, `$expr` would be refused for itself, and the excuse would need another condition. |

The two assertions that 815c4fa added to `test_tools_lose_nothing.py` take nothing away, and pass.

`test_writes_given_up_by_vouching_can_be_read_as_documents` has [one more assertion](../bugs/replication/bug-replaced-member-is-called-disposable.md#independent-check), and `rocks/tests/quota.rs` shares its functions with a second test. Neither drops a check.
An independent check found the first **stricter** and the second **as strict**. The assertion only reads a stopped member's disk, between a kill and a start that were there already, and without the fix the last line
is a document. In `quota.rs` the old test has the same budget, entries, limits and assertions. Its renames are real, since only the other test's thread arms the refusal, and a lock keeps its quota from that test.

## `a_join_is_fresh_in_a_group_that_has_not_answered_for_its_whole_collection`

It lost the probes whose filter was `{}`, and [no probe has that now](../bugs/transactions/bug-large_join_waits_for_a_stranded_write.md), so it would have passed without staging anything. It is now `…_has_not_answered_its_probe`, and loses every fresh read to that group for two seconds.
The answer that it demands is the same. It no longer demands one while the probe is lost: the join needs that group's documents. It fails if a trial run may search in a group that has not answered.
An independent check read it and agrees: the lost probe stood for a stranded write, which two other tests there stage for real.
A second found it **as strict** about the answer: with `Confinement::admit` letting everything through, it reads 0 for 7. No probe can now wait where a search would not, which the tests of prepared writes beside it cover.
The check added that the join must still be waiting after the two seconds, so that it cannot again stage nothing.
A further check read that assertion and found it **only stricter**. The answer that is demanded is the same, and the join needs the silent group's documents, so none that is right can come sooner.

## Views beside slow groups, in `router/copies.rs`

A view of that collection [now has all three groups for sponsors](../bugs/catalog/bug-view_waits_for_the_catalog_and_its_sponsor.md), so `with_sponsor_elsewhere` is gone. `a_view_waits_only_twice_if_its_sponsor_is_slow_too` allowed two waits with the catalog and g2 slow.
`nor_for_sponsors_that_are_slow_too` allows none, with g1 slow as well. `a_view_waits_only_twice_if_all_its_sponsors_are_slow_too` keeps the bound of two, beside the one wait for the documents.
An independent check found them **as strict, or stricter**. Both that allow no wait fail if a slow catalog gets no stand-in. The third passes then, and only bounds the waits, as the old one did.
No test now has a slow catalog and a sponsor that is not the reader's group, as a view has for 30 s if it was made before its collection.

## `a_well_member_is_shut_out_only_once_both_others_hold_all_that_it_acknowledged`

It failed once [invitations](../bugs/replication/bug-refused-replacement-takes-effect.md#a-third-check) had delayed the replacement by 2 ms: the vouching was refused. The test was wrong. It kills the primary, starts an empty disk in its place
at once, and vouches a second later. If one of the dead primary's messages is still on its way, that counts as running for an election timeout, and the empty disk rightly waits. The test had the one seed;
before invitations, 22 of seeds 0 to 39 failed in the same way.

It now waits a second more only if the disk says that it waits for that rival, and runs twelve seeds. Nothing that looks for lost writes has changed, and it still reports them if the old node's syncs are counted.

An independent check found that **the test was wrong, and its replacement is as strict**. The old test fails on 22 of 40 seeds before invitations, and on 15 with them, every time waiting for "the other node that is running".
If the dead primary's last messages are first let fall, for 1 ms, it fails on none, in either. Otherwise the vouching is taken 354 to 356 ms later, and no write is lost. That wait is the rule of `ACTIVE_FOR`, which keeps two
machines from turning each other out, and nothing promises a vouching within a second. The extra second comes after the crash, when what each disk holds is settled, and a vouching that is refused after it still fails the test.
With the old node's syncs counted, the new test fails with "lost writes". `so_it_is_under_a_later_primary_even_the_old_node_itself` shares that wait, and fails then too.

## `form_again`, in the router's tests

It now throws away what the lost group had sent on a lagging link. It used to deliver that after the link had gone down and come up, which no connection does. A router then took the old nodes to be back,
and listed them again: seeds 110 and 848 of `router/sponsors.rs`. Both pass now, unchanged.

**Independent verdict: as strict.** The line removes only messages *from* the lost group, whose links the same function has just taken down, and a real link's unread messages go with it. Late requests *to* its successor are kept. By reading.

## `nor_does_one_that_is_still_joining`, in `router/global.rs`

It stopped a rename by holding back one group's definition, and took the rename for decided. That step [now comes before the decision](../bugs/catalog/bug-rename_waits_for_a_group_that_fails_late.md), so the new name was still missing.
It now runs twice: with the same message held back and one read of the old name, which finishes the rename; and with the rename stopped just after its decision. Its assertion is unchanged.
With the check for a joining keeper taken out of `global/narrow.rs`, each of the two fails.

**Independent check: as strict.** The second run is the old case. The added read only finishes a rename that nobody had been told of.

## `nor_does_one_that_has_been_vouched_for`, in `router/copies.rs`

It is new, and its commit changes no other test. An independent check, by reading alone, asked whether a router that has not heard the new term could still believe a vouched sponsor. Over a direct link it cannot.
A node tells every link of a new term before it sends any reply of that term (`poll_for_router`), and `confirmed_view` looks at the term after the answer has come. A new router sends nothing until it has heard a term.
One story was not ruled out, nor staged. The router reaches the sponsor through another member, the relayed news of the term is dropped, and the same member leads in both terms, having been resynced meanwhile.
The router would believe it until its next ping. That [has since been fixed](../bugs/lost-groups/bug-vouched-sponsor-is-believed-before-its-term-is-known.md).

## `a_refusal_that_is_stored_late_does_not_hide_what_another_copy_did`

It holds back a router's refusal, and delivers it to every group later. The first such request now goes [to the catalog's group](../bugs/retries/bug-paused_refusal_disagrees_with_a_miss.md), under another session, and to deliver that one would test nothing.
So it lets that one pass, and holds the one for the groups, as before.

**Independent check: as strict.** By reading. The request that it holds is the one that it held before: the refusal for a data group, under the client's own ID. It still goes to all three groups after the other copy has run, and no assertion has changed.
The catalog's group now has a refusal as its choice too, which the other copy must ignore.

## `switching_off_any_rule_is_caught`

It failed at 444e7b1 by finding [a real bug](../bugs/sharding/bug-move-fails-when-a-donor-is-removed.md), which was fixed. That search took ten minutes, since `ResendParcel` was first caught by its 1,201st seed.
So it now runs ten seeds at a time. The seeds, their limit, the order in which they are judged and the verdict are the same.

**Independent check: as strict.** By reading only: each thread switches the rule off for itself, the same 3,000 seeds are judged in the same order, and the first catch must still pass with the rule on.
Up to ten times as many simulations now run at once, and their memory was not measured.

## `a_backup_calls_nothing_aborted_that_may_have_committed_in_a_lost_group`

Its backup, restore and inquiry became `restored_from` and `restored_status`, which `nor_a_write_whose_number_was_zero` shares.

**Independent verdict: as strict.** The lines were only moved. The steps, their order, the routers, the four IDs and the expected answers are the same. By reading the diff, and a run.

## `long-partition`'s burst

The drill assumed that an election outlasts the burst's limit of 450 ms, [which is not so](../measurements/long-partition-burst.md). On one machine the burst now goes through a spare router, which is cut off with the primary and killed before the cut ends.
The limit, the burst, the cuts, the main job and its three routers are the same. So are the checks: no write of the burst is acknowledged, none is ever visible, and at least 2,000 operations roll back.
It adds reads through the spare router, which can ask only the cut-off primary. Those may go unanswered, but an answer must be empty.

It no longer requires that a router which reaches the successor sends it nothing of a burst that timed out, which nothing promises. On a fleet it takes the same steps as before; that was read, and not run.

**Independent verdict: as strict.** By reading; the drill was not run. Every `require` is still there with its limit, and the burst is still sought through a router that reaches the successor: at once, all through the cut, after it, and when the
old primary leads again. The spare router has no way round the cut, since only the group's backups relay. The probe swallows only the driver's errors, so an answer that is not empty fails the drill. It may get no answer at all, and then adds nothing.
If the burst never reached the primary, the count of operations rolled back fails. With `--hosts` the client, the cut and the order of the steps are as before, and `spare_routers` is unused.
The other drills get `MainJob` only from `run_drill`, with no spare, so the same routers. Its address no longer has the options for TLS, which `connect` never had.

## Scripts for three rules in `switching_off_any_rule_is_caught`

A rule that one seed in 800 catches is missed by all 3,000 about once in 40 changes to the server. These three now have scripts.

| Rule | Seeds caught it | Script | The wrong answer without the rule |
|---|---|---|---|
| `ResendParcel` | about once in 800 | `lost_parcel` | a move keeps 32 documents of 500 |
| `Ceiling` | first at the 810th | `read_before_failover` | a transaction sees a write that came after its snapshot |
| `HonourLeases` | first at the 123rd, and by none of 1,100 others | `wounded_leaseholder` | a transaction sees half of another |

As with seeds, only a wrong answer counts: the first line that differs from the record must be that answer, and `tests/scripts.rs` requires the record with the rule on. With 100 other seeds for the scripts' world, each script gave
its record every time with the rule, and its wrong answer every time without. The test no longer runs some 2,000 seeds in search of these three, and one such seed once met a real bug by chance.

The other rules were all caught within 200 seeds. The 17 that took longest were counted on other seeds. The rarest were `ProlongOnlyUnchanged` (8 in 4,180), `HideOverlay` (5 in 1,177), `KeptPagesHeedStaged` (2 in 443) and `CheckHolder` (8 in 1,211).
They have no scripts. At those rates the first is missed about once in 300 changes, and the others far more rarely.

**Independent verdict: as strict, after one change.** The three were run with each rule on and off, and gave the record and the answers above. `lost_parcel` loses documents, and `wounded_leaseholder` shows half of a transaction.
But the answer in `read_before_failover` broke no promise: the transaction had not read the invoice, so a snapshot that moved forward would have explained it. It now reads the invoice before the failover too, and without the rule gets two values for it.
A further check read that edit: it adds one read and its answer, and removes nothing, so it is stricter.
What is lost is the evidence that the seeds' checks notice these three rules, as for every rule that has a script. The other rules' seeds and limit are unchanged.

## `retirement_keeps_up_with_sessions_that_are_used_once_and_leaves_their_status`

It polls the number of a retryable write, and expected `Committed` with no time. That vote is [now `Written`](../bugs/transactions/bug-commit_is_acknowledged_for_a_write_that_took_its_number.md), which says more, and it expects exactly that.
Two literals in the router's tests have the new fields, with the values that keep their meaning: `is_transaction: false` in `crossings.rs`, and `Sought::TransactionOrWrite` in `losses.rs`.

**Independent verdict: as strict.** That number is used by one write and nothing else, so `Written` is the one right vote, and a ledger that had forgotten it would say `Refused`. The load and the bound are the same.
That `Written` is a status of `committed` once the session has retired is checked in the router's `numbers.rs`. The two literals keep their meaning. By reading the diff, and a run.

## `so_does_one_that_is_given_a_route_before_the_news_of_the_vouching`

It was `so_should_one_…`, and expected to fail. [Its bug](../bugs/lost-groups/bug-cut_off_router_counts_forgotten_losses.md) is fixed, so it now has to pass. The test after it was renamed too. The body of neither has changed.

**Independent verdict: stricter.** The diff takes away `should_panic` and changes two names, and nothing else in either test. Both pass, and both fail if counts are compared.

## `vouching_forgets_a_refusal.py`

The held-up copy is [now told `OutcomeUnknown`](../bugs/lost-groups/bug-vouching_forgets_a_refusal.md), which the script accepts, as it does no other error of the whole command. It still fails on a false answer to that copy.
It then goes on to make a collection of that name and send a late copy, which shows the part that is open.

**Independent verdict: as strict.** Every answer that it called the bug is still called so, and the faults and their order are the same. `OutcomeUnknown` says nothing false, and used to end the script with no verdict.
While the bug is open, its exit code does not tell the fixed part from the rest, so `a_refusal_that_the_catalog_forgot_is_not_reported_against_a_miss` guards that part. By reading the diff, and a run, which showed the late copy's answer.

## `a_write_whose_status_was_asked_for_is_answered_by_the_route_of_an_earlier_collection`

It was expected to fail. [Its bug](../bugs/retries/bug-status_then_a_drop_fails_an_applied_retry.md#by-an-old-route) is fixed, so it now has to pass.

**Independent verdict: stricter.** The diff takes away `should_panic` and its comment, and leaves the body alone. It passes.

## `restored_from`, in `router/losses.rs`

Its first half is now `outcomes_of`, so that a new test can change the outcomes before it restores them. The old tests take the same steps.

**Independent verdict: as strict,** by reading the diff. The lines were only moved.

## The tests that [ratifying every commit](../decisions/ratify-every-commit.md) changed

All are in `crates/router/tests/router`, but for the last row. None has an independent verdict yet.

| Test | What it expected | Now |
|---|---|---|
| `a_late_abort_does_not_reach_just_one_…` | A transaction that the lost group had refused commits. | `a_late_decision_does_not_reach_just_one_…`: an acknowledged one commits despite a late abort, and a refused one aborts despite a late commit. |
| `a_read_that_a_lost_group_has_answered_sees_no_half_…` | One that the lost group never prepared commits, and the read may fail. | It aborts, and the read must succeed. `…_misses_all_of_a_later_commit` has one that is acknowledged. |
| `a_refusal_is_not_reported_while_it_could_be_lost_…` | No answer until every group has refused. | `a_refusal_that_was_reported_outlives_its_group` loses the group after the answer. `its_refusal_is_not_reported_…` keeps the old check for format 29's prepares. |
| `an_abort_that_an_early_token_finds_has_reached_…` | The same, with an early token. | `so_does_an_abort_that_an_early_token_has_found` loses none, one or both of the groups that had heard. |
| `nor_is_it_because_some_other_group_is_lost_…`, `nor_does_a_commit_during_which_one_of_its_groups_is_lost` | They held the commit up by the spreading of its refusal. | They lose the refusal's reply as well. Their assertions are the same. |
| `the_groups_that_are_left_commit_at_one_time` | Reads fail around a guessed commit time. | No read may fail. |
| `a_commit_is_answered_after_its_claim_and_one_round_…` | Only `Claim` and `Seal` come before the reply. | `Ratify` too. |
| `a_commit_outlasts_a_failover_or_a_full_disk_between_a_vote_and_its_foretelling` | It loses `Foretell`. | It loses `Ratify`, which took its place. |
| `a_delete_and_an_insert_that_…`, `a_snapshot_that_is_far_ahead_…` | They were expected to fail. | They must pass. |
| `a_late_request_to_ratify_…`, and three of ratification in `shard/bounds.rs` | | They fill the request's new fields. |
