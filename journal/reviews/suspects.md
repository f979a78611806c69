# What was suspected at 59a52e3, and which checks had been loosened

*2027-01-05 · testing · record*

The round of fixes began with a list of each. This page says what became of every item. **Two are not settled**, and are in bold.

## Suspected

| Suspicion | Verdict |
|---|---|
| Two ten-minute runs collapsed in minute 7 or 8 | **Not settled.** Their threads were full, and [the cause is not known](../measurements/long-runs.md#ten-minutes-after). Two causes of collapse [have](../bugs/transactions/bug-hot_counter_never_recovers_from_a_pause.md) since [gone](../bugs/replication/bug-equally_starved_members_pass_the_lead_around.md), but the run needs a large quiet machine, and has not been repeated |
| A cursor on one `_id` repeats its document after a failover | True, and [fixed](../bugs/sharding/bug-cursor_repeats_a_document_after_an_unreplicated_twin.md) |
| A group whose index build has failed takes a range | True, and [fixed](../bugs/sharding/bug-move-to-a-failed-index.md) |
| A shared increment skips `check_stored` | True of a coming shard key, and [fixed](../bugs/sharding/bug-shared_increment_changes_a_coming_shard_key.md). Dismissed there for size and depth |
| A catalog that was vouched for gives out collection ids again | True, and [fixed](../bugs/lost-groups/bug-vouched-catalog-reuses-collection-ids.md) |
| A member that was replaced sets nothing aside | True. Its disk is left alone, but [the advice to delete it was wrong](../bugs/replication/bug-replaced-member-is-called-disposable.md), and is fixed |
| One clock past 2106 uses up cluster time | True, and [fixed](../bugs/clocks/bug-a_clock_past_2106_uses_up_cluster_time.md). That page says why smaller drift is not limited |
| Large entries hold up heartbeats | True, and [fixed](../bugs/limits/bug-large_entries_hold_up_heartbeats.md) |
| A commit of 30 MiB on a slow disk causes an election | It can, and is no bug: see [below](#a-large-commit-on-a-slow-disk) |
| A successor reads documents on its own thread | True, and [fixed](suspect-inherit-reads-on-the-thread.md) |
| `review_waiter` goes through every holder for every waiter | True of readers, and [fixed](../bugs/limits/bug-prepared_increments_freeze_the_new_primary.md). [Dismissed](../bugs/transactions/bug-hot_counter_never_recovers_from_a_pause.md) for what is left |
| A donor with a full disk cannot be removed | True, and [fixed](../bugs/sharding/bug-full_group_cannot_be_removed.md). That page says why deletions are still refused |
| A group that is left joining cannot be removed | True, and [fixed](../bugs/sharding/bug-group-left-joining.md) |
| A backup that is cut off passes `/ready` | True, and [fixed](../bugs/backups/bug-ready_outlasts_a_backups_use.md) |
| `/ready` may quote a key to a stranger | It could quote an error, which is [fixed](../bugs/security/bug-ready_tells_a_stranger_why.md) |
| A web page can reach `POST /vouch` | True, and [fixed](../bugs/security/bug-web_page_vouches_for_a_node.md) |
| A dropped user is not rationed as a stranger | True, and [fixed](../bugs/security/bug-dropped_user_keeps_a_users_allowance.md) |
| A router that is cut off honours revoked roles for ever | True, and [fixed](../bugs/security/bug-cut_off_router_honours_revoked_roles.md) |
| A move or a failover can abort a transaction that only read | True, and no bug: see [below](#a-reader-that-locked) |
| Three expressions follow 6.0, though 8.0 is announced | True, and [fixed](../bugs/operations/bug-announces-8-and-follows-6.md), with no 8.0 server to confirm it |
| The log is never scrubbed, and rot passes for a torn write | True, and [fixed](../bugs/storage/bug-rot_gathers_unseen_in_quiet_logs.md), but for the same rot on two disks within five minutes |
| Replacing a well member leaves a write on one disk | True, and [fixed](../bugs/replication/bug-replacing_a_well_member_leaves_one_copy.md) |
| Seed 2200030's read went backwards | [Dismissed](independent-check.md#a-last-check-after-bbfcdcf) by a staged story and a stricter check. The record is gone, so the other 17 reads cannot be judged again |
| `Usage` has no pages | True, and [fixed](../bugs/operations/bug-usage-unpaged.md) |

### A reader that locked

A transaction's read of a busy document takes its lock, which makes the transaction open in that group. A successor has no record of it, and cannot tell that it had written
nothing. So its next statement there fails with `TransientTransactionError`, as `a_reader_whose_lock_went_with_its_primary_is_refused_its_next_statement_there` shows.
By reading, a handover of the range evicts it as it does any holder.

No answer is wrong, and `withTransaction` runs it again. MongoDB aborts every open transaction when its primary changes, and no promise spares a reader.
[Moves](../../docs/operate/reshaping.md) were already said to abort any transaction. The guarantees spoke only of writers in an election, and now name such readers too.

An independent check found that line weaker than nothing in [the list of promises](../../drills/promises/PROMISES.md) or the brief. A fault may cost time (P53), the label is true (P31), and a writer is run again likewise. The nearest
sentence, that a read which queues "does not fail for that", is about the wait, which still fails nothing. Sparing such a reader would mean starting it afresh in the successor, where a deferred write may rest on the lost lock.

### A large commit on a slow disk

It was staged on one group, whose syncs were all delayed by what they had to write. Transactions of 30 MiB committed, three at each speed.

| Disk, MB/s | Commit, s | The next write, s | Handovers begun | Elections | Transactions run again |
|--:|--:|--:|--:|--:|--:|
| 16 | 2.8 to 3.6 | 2.2 | 0 | 0 | 0 |
| 10 | 4.4 to 4.8 | 3.3 to 3.6 | 3 | 0 | 0 |
| 6 | 6.2 to 7.0 | 5.4 to 5.7 | 6 | 0 | 0 |

Heartbeats do not wait for a sync. But a primary whose sync has taken three election timeouts cannot tell its disk from one that has hung, and offers the lead to a
backup that has not yet said the same. Here none took it. One that does makes an election, which is an orderly handover, and is what gets a group past a hung disk.

## Checks that had been loosened

| Check | What became of it |
|---|---|
| The simulator excused an insert that came back after a drop | [Tightened](changed-tests.md#checked-elsewhere). Only an insert that was never acknowledged is excused |
| fa9afcb took the stall behind a shared counter out of a test | The stall is [fixed, and the case is back](../bugs/transactions/bug-shared_counter_spreads_an_outage.md) |
| `check_tidy` could wait 90 s longer for each late move | [Tightened](changed-tests.md#checks-that-had-been-loosened-before-this-round) |
| `long-partition` starts again without limit | On one machine [it never does](changed-tests.md#checks-that-had-been-loosened-before-this-round). On several it is unchanged: the new start comes before the cut, so it discards no result |
| Others asked the status of abandoned transactions | [New seeds](changed-tests.md#checks-that-had-been-loosened-before-this-round) have silent clients, and nobody asks |
| The seeds in `failed-seeds.txt` have drifted | [True, and unavoidable](changed-tests.md#checks-that-had-been-loosened-before-this-round). The stories have tests of their own |
| `others-serve` probed only single writes | It [now probes](../../drills/promises/PROMISES.md#how-the-chaos-drill-checks-them) transactions, lists of keys, joins, views and moved collections (53f29f0) |
| `ten-seconds` did not run under three faults | [It does](waits-that-remain.md#the-ten-seconds-in-the-chaos-drill), unless every link of the group loses 30% |
| Chaos never reaches the turnstile, views or logins | It reads a view, but does not judge the answer. The [`promises` drill](../../drills/promises/README.md) has the rest: `availability` probes with reruns, `bulky` sums through a view, and `--logins` |
| Nor the expiry of receipts, validators or vouching | **Still true of both drills.** Validators meet faults in the simulator (`workload/yards.rs`). The others have only staged stories: `router/receipts.rs`, the replica's `group/given_up.rs`, and `tests/test_bad_disks.py` |
| Two documents were stale, on `updateMany` and on slow disks | Both are corrected: [compatibility](../../docs/reference/compatibility.md) and [deploying](../../docs/operate/deploying.md) |
