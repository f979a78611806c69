# A range moved from under a shard key that a transaction had used and left

**How it showed.** A transaction gave a document one shard key and then another, or deleted it, inserted it under another key and deleted it again. The range of that passing key moved away, and a client inserted the
same `_id` and key there. The transaction met a newer write and moved its snapshot. It then found a document under the key that it had just emptied, where its own write would have been a duplicate.

**Cause.** Such writes rest on their lock, and a handover judges a lock's range by the stored document and the transaction's latest version. A version in between counted for nothing.

**Fix.** A transaction that has deleted a version of its own holds every range of that collection in the group (`Writes::undone`, in `shard/src/open.rs`). Its prepare record lists one such place as a
[pin](bug-range_leaves_a_prepared_pin.md), so that this outlasts an election.

**Tests.** `a_shard_key_that_a_transaction_has_used_and_left_is_not_taken_behind_its_back`, in `router/advances.rs`, and `a_range_does_not_leave_a_prepared_transaction_that_has_passed_a_document_through_it`, in
`router/crossings.rs`. Both failed without the fix.

**Cost.** A transaction that writes a document and then deletes it, or changes its shard key, holds up the handovers of the collection's other ranges too, and is aborted if it does so for two seconds. No format changes.

This awaits an independent check.

## A random search for others

A throwaway test ran transactions of twelve kinds of statement over two `_id`s and five ranges, with no index, a local one or a global one. Meanwhile ranges moved, a rival wrote, the router learned to lock as it read, and
snapshots were made to move. Some committed state had to explain all of a transaction's answers, and its commit. With this fix, 2,000 seeds found nothing, 1,700 of them with sweeps held back. With this fix and those for
[a transaction's own twin](bug-transaction_misses_its_own_twin.md), [an orphan that it still sees](bug-transaction_writes_over_what_its_snapshot_shows.md) and [a lease](bug-lease_vouches_for_an_absent_twin.md) all taken out,
12 of 150 failed. It had no elections, and is not in CI.
