# A read that spanned a loss saw half of a transaction

**How it showed.** A transaction was prepared in one group, and not yet in another. A read had the second group's documents without its writes, and waited in the first. The second group was lost, and the loss accepted.
The read then had the first group's documents with its writes. A cursor, a snapshot session or a transaction could see the same. [A random run](fourth-hunt.md) met it.

**Cause.** The groups that were left committed at the latest of their own prepare times. The true time was the lost group's, which was later than the read.

**Fix.** A group that has not heard the true time gives the time at which it learns of the loss (`note_bereft` in `shard/src/losses.rs`). It did much the same after an election already.
Reads at times between the prepare and that one fail with `SnapshotUnavailable`, and a plain read starts again.

**Test.** `a_read_that_a_lost_group_has_answered_sees_no_half_of_a_transaction` in `crates/router/tests/router/losses.rs` saw the counts 1, 1 and 0 before.

**Cost.** Those reads now fail whether or not the group has elected, in the collections that such a transaction wrote to.

**Still open.** A read that the lost group answered, at a time which no group that is left has reached when the loss is accepted, sees half all the same. Some clock must be ahead by more than the whole repair takes.
`a_snapshot_that_is_far_ahead_of_the_groups_that_are_left_sees_no_half_of_a_transaction`, in the same file, shows it and is expected to fail. Only the lost group and the reader knew that time, so no commit time can be chosen above it.
A fix would have every snapshot say which foundings it has read from, and that includes those which clients name by a time alone. It has not been tried.

## Independent check

It held, but for the open case, which was staged. Its test fails without it. The scripts about losses in `tests/bugs` give the same verdicts as before on real processes.

**Read:** only a write-off and the polls after it reach this code. The time is logged once, and is never beneath the old one. A group that has stored the true commit still gives it to all. One that has only heard it is given the later time, as after an election before.
The documents stay locked until the decision, which raises the clock, so later writes come above it. The chosen time is foretold, so no fresh read falls among those that fail.
**Not staged:** a backup whose time is among them.
