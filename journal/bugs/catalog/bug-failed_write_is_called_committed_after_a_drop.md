# A failed write was called committed after a drop

*2027-01-05 · catalog · fixed*

**How it showed.** A retryable update failed, and changed nothing. Its collection was dropped, and a retry got the same error. `transactionStatus` then said `committed`, where it would have said `aborted`.
[The script](../../../tests/bugs/catalog/failed_write_is_called_committed_after_a_drop.py) shows it. A paused copy that had found no collection did the same, after another copy had failed in a new one.

**Cause.** A write to a missing collection leaves a miss in every group. An error in one of them outranks those, but each had already counted its miss as a statement that was applied.

**Fix.** A retryable miss takes two rounds (`leave_receipts`, in `router/src/write/missing.rs`).

1. The first leaves the receipt `Forestalled`. It stops every copy from running, as a miss does. But it is no commit, it lifts no refusal, and no client is told of it.
2. The second is the old round, unchanged. It is sent only for statements that no group gave an error for, and in an ordered batch only for those before the first error.

A copy that meets `Forestalled` in a real collection turns it into a miss there and then, since that group has been given the name's other receipts (`run_alone` in the shard, and `confirm_miss` for a write that is searched for).
So whoever is told "no match" has committed the number first. If the status is asked between the rounds it is `aborted`, and the second round is refused.

Two other ways were considered. Asking the name's old groups first would not mend the paused copy. Counting no miss would make a write that had succeeded `aborted`.

**Tests.** In `router/receipts.rs`. These three fail without the fix:

- `a_write_that_failed_is_no_commit_though_it_is_sent_again_after_a_drop`
- `a_batch_that_failed_at_once_is_a_commit_after_a_drop_only_if_it_went_on`
- `a_paused_miss_is_no_commit_once_another_copy_has_failed_in_a_new_collection`

`a_miss_whose_router_died_at_any_step_has_the_status_that_its_next_copy_is_told` guards the gap between the rounds. It fails if either way of confirming in a real collection is taken out.

Under load, 16 clients sent 5,933 updates three times each, two copies at once, while the collection was dropped 419 times and groups lost their primaries 5 times. Every status agreed with its replies.
Before the fix, 1,058 of 1,990 failed updates were called `committed`. The simulator passed 600 seeds.

**Cost.** A retryable update or delete in a missing collection takes a second replicated write in every group, and two more reads of the catalog, for every 256 statements. While a group is silent it waits
up to half a second longer. Not measured. Refusals and writes to a collection that exists are unchanged. `Change::Miss`, `Change::Forestall` and `StatementResult::Forestalled` change the sent and stored formats.

## Independent check

**It holds.** The three tests fail with the first round taken out. So do the `a_paused_miss_agrees_*` tests, which this check added. They pause a copy at every step of both rounds, and then ask the status, fill a disk,
silence, add, remove, lose or vouch for a group, let the receipts expire, or rename a collection away. The write had run, had failed, or was new, with the shard key and without, and half of the stories make the collection again.
All final answers agreed with each other and with the status, no status changed, and nothing applied twice. A removal showed [an older bug](../retries/bug-removal-fails-a-miss.md).

By reading, every reader of receipts either confirms `Forestalled` or passes over it, a move carries it at the lowest rank, and a backup has only the ledger's commits.
Under load, 16 clients sent 4,342 updates three times each, over 340 drops and 5 elections. Two thirds also asked the status, during the first two copies or before the third. No replies contradicted each other or a status.
Not tried: batches in these stories, vouching for an old disk between the rounds, or a restore.
