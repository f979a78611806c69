# A range moved from under a shard key that a transaction had used and left

*2027-01-05 · sharding · fixed*

**How it showed.** A transaction gave a document one shard key and then another, or deleted it, inserted it under another key and deleted it again. The range of that passing key moved away, and a client inserted the
same `_id` and key there. The transaction met a newer write and moved its snapshot. It then found a document under the key that it had just emptied, where its own write would have been a duplicate.

**Cause.** Such writes rest on their lock, and a handover judges a lock's range by the stored document and the transaction's latest version. A version in between counted for nothing.

**Fix.** A transaction that has deleted a version of its own holds every range of that collection in the group (`Writes::undone`, in `shard/src/open.rs`). Its prepare record lists one such place as a
[pin](bug-range_leaves_a_prepared_pin.md), so that this outlasts an election.

**Tests.** `a_shard_key_that_a_transaction_has_used_and_left_is_not_taken_behind_its_back`, in `router/advances.rs`, and `a_range_does_not_leave_a_prepared_transaction_that_has_passed_a_document_through_it`, in
`router/crossings.rs`. Both failed without the fix.

**Cost.** A transaction that writes a document and then deletes it, or changes its shard key, holds up the handovers of the collection's other ranges too, and is aborted if it does so for two seconds. No format changes.

## Independent check

The fix holds, and both tests fail without it. Every change of shard key is a deletion and an insertion, and deferred writes refuse one, so a key can be left in no other way. An election ends an open transaction, and a
prepared one keeps its pin. `nor_is_it_taken_whenever_the_donor_elects` has the election at five moments of the move.

Such transactions slow a move, and do not starve it. Twelve clients ran nothing else, while another range of the collection left their group, on a busy machine:

| Time that each stays open | The move, before | The move, now | Transactions run again | Longest write to the moving range |
|---|---|---|---|---|
| none | 0.2 s | up to 0.9 s | none | 0.09 s |
| about 0.1 s | 0.2 s | up to 2.4 s | 22 of 589 | 0.13 s |
| about 1 s | 0.1 s | 2.6 s | 35 of 96 | 0.10 s |

No write failed, and a drain took 5 s either way. The `unique`, `many`, `escrow` and `advance` workloads kept every promise, through moves, drains and a killed primary (seed 1311).

## A random search for others

A throwaway test ran transactions of twelve kinds of statement over two `_id`s and five ranges, with no index, a local one or a global one. Meanwhile ranges moved, a rival wrote, the router learned to lock as it read, and
snapshots were made to move. Some committed state had to explain all of a transaction's answers, and its commit. With this fix, 2,000 seeds found nothing, 1,700 of them with sweeps held back. With this fix and those for
[a transaction's own twin](bug-transaction_misses_its_own_twin.md), [an orphan that it still sees](../transactions/bug-transaction_writes_over_what_its_snapshot_shows.md) and [a lease](../lost-groups/bug-lease_vouches_for_an_absent_twin.md) all taken out,
12 of 150 failed. It had no elections, and is not in CI.
