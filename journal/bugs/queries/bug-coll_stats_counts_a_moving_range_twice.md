# `collStats` counted a moving range twice

*2027-01-05 · queries · fixed*

**How it showed.** In a collection of over a million documents or 1.25 GiB, `collStats` and `dbStats` counted a range in both its donor and
its recipient, from the start of its copy until the donor had deleted its own.

**Cause.** A group's tally was of all that it stored, and the groups were asked without regard to which route each of them held.

**Fix.** The row with a collection's size also says how much of it is in each range that is arriving or has left, and every write keeps that up.
At a handover the donor takes the range's size from the recipient, whose copy is then complete. A tally leaves those ranges out. It is asked for
by route, as a read is, so the groups agree on who owns each range. The balancer's figures for those ranges come from the same row.

**Tests.** `a_tally_counts_an_arriving_range_only_once_it_is_owned` and `a_tally_counts_no_orphan_as_they_are_deleted_and_written_over`, in
`crates/shard/tests/shard/moves.rs`. `test_a_large_collections_figures_count_a_moving_range_once`, in `tests/test_moves.py`, asks at each step
of a move; its collection is one that the old code would have read.

**Cost.** The rows of sizes and custody and three messages of a move changed, and there is a new request. While a group has such a range, each
write to the collection works out its shard keys once more. Not measured. Collections are no longer read at ten times the usual limit during a move.

**Independent check.** Staged, lightly, and the code was not read. 38 `collStats` of 30,000 documents, through two routers during
six moves, updates and a failover, all gave the exact count and one size. No collection of a million documents was tried, so this
is a weak check.

**A second independent check** read the sizes' code, for twins, orphans that are written over, moves that are called off and repeated parcels. In the runs of
[a randomised test](../../reviews/third-hunt-ddl.md), every tally that no write overlapped equalled the model's count, whatever was moving. That much holds. Beside a transaction,
[the figures could be wrong](bug-coll-stats-reads-each-group-at-its-own-time.md).
