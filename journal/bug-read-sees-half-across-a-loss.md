# A read that spanned a loss saw half of a transaction

**How it showed.** A transaction was prepared in one group, and not yet in another. A read had the second group's documents without its writes, and waited in the first. The second group was lost, and the loss accepted.
The read then had the first group's documents with its writes. A cursor, a snapshot session or a transaction could see the same. [A random run](fourth-hunt.md) met it.

**Cause.** The groups that were left committed at the latest of their own prepare times. The true time was the lost group's, which was later than the read.

**Fix.** A group that has not heard the true time gives the time at which it learns of the loss (`note_bereft` in `shard/src/losses.rs`). It did much the same after an election already.
Reads at times between the prepare and that one fail with `SnapshotUnavailable`, and a plain read starts again.

**Test.** `a_read_that_a_lost_group_has_answered_sees_no_half_of_a_transaction` in `crates/router/tests/router/losses.rs` saw the counts 1, 1 and 0 before.

**Cost.** Those reads now fail whether or not the group has elected, in the collections that such a transaction wrote to.

**Limit, by reading.** A read that the lost group answered, at a time which every group that is left has still not reached when the loss is accepted, could see half all the same. Some clock must be ahead by more than the whole repair takes.

## Independent check

None yet.
