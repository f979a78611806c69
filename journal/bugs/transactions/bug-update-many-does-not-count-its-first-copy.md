# A failed `updateMany` did not count what its first request had changed

*2027-01-05 · transactions · fixed*

**How it showed.** Found by reading, and staged in a test. An `updateMany` ran in a group, and the reply was lost. The collection was renamed, or was sharded and moved. The client got a write error
with `nModified: 0`, though every document had been changed. One that fails with a write error must count what it did change. `deleteMany` shares the code.

**Cause.** The repeat was told that its route was stale. A statement that is sent on meets its receipt, but these could not be sent on, and were taken not to have run.
So was one that another statement's failure had stopped in its new group.

**Fix.** Before such a failure is reported, each group that turned a statement away is asked for its receipts (`count_earlier_copies` in `router/src/write/many.rs`). If one cannot say,
as when it has been removed, the whole command fails with `OutcomeUnknown`, and gives no count.

**Tests.** `a_write_to_many_that_a_rename_stops_counts_what_its_first_copy_did` and `so_does_one_whose_collection_is_sharded_meanwhile`, in `router/in_flight.rs`. Both fail without the fix.

**Cost.** One more round trip, only for a write that has met a stale route and then fails.

## Independent check

By reading: a statement that is turned away twice has its receipt in the last group, since a move carries it. The branch that gives no count had no test.
`it_gives_no_count_if_the_group_with_the_receipts_has_been_removed` now stages it, and passes.
