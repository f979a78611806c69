# A read that spanned a loss saw half of a transaction

*2027-01-05 · lost-groups · fixed*

**How it showed.** A transaction was prepared in one group, and not yet in another. A read had the second group's documents without its writes, and waited in the first. The second group was lost, and the loss accepted.
The read then had the first group's documents with its writes. A cursor, a snapshot session or a transaction could see the same. [A random run](../../reviews/fourth-hunt.md) met it.

**Cause.** The groups that were left committed at the latest of their own prepare times. The true time was the lost group's, which was later than the read.

**Fix.** A group that has not heard the true time gives the time at which it learns of the loss (`note_bereft` in `shard/src/losses.rs`). It did much the same after an election already.
Reads at times between the prepare and that one fail with `SnapshotUnavailable`, and a plain read starts again.

**Test.** `a_read_that_a_lost_group_has_answered_sees_no_half_of_a_transaction` in `crates/router/tests/router/losses.rs` saw the counts 1, 1 and 0 before.

**Cost.** Those reads now fail whether or not the group has elected, in the collections that such a transaction wrote to.

**Still open.** A read that the lost group answered, at a time which no group that is left has reached when the loss is accepted, sees half all the same. Some clock must be ahead by more than the whole repair takes.
`a_snapshot_that_is_far_ahead_of_the_groups_that_are_left_sees_no_half_of_a_transaction`, in the same file, shows it and is expected to fail. Only the lost group and the reader knew that time, so no commit time can be chosen above it.

**Tried, and undone.** The groups that are left committed ten minutes above their clocks, which widens the times that fail as well. The test, whose clock is a minute ahead, then passed. With twenty minutes it saw half again,
and `the_groups_that_are_left_commit_at_one_time` failed. No margin is enough, since the cluster has no bound on clock error.

**Why nothing that is done after the loss can fix it.** Two stories were staged. In both, the group that will be lost is ahead, at time T. In the first, a client reads there at T, without the transaction's writes. In the second, nobody does.
The group and that router are then lost. Once the other clocks have passed T, a client reads a group that is left at `atClusterTime` T, through another router. Nothing that is left can tell the stories apart, and both reads had the writes.
That is wrong in the first story. T can be any time, so to be safe those groups would have to refuse, or hide the transaction from, every later read that names its time, for good.

**What could.** A group could store a bound on its read times in another group before it answers, but then it could not serve reads alone. Or every snapshot could carry the foundings that it has read from.
That changes the protocol, and covers transactions and cursors, but not a snapshot that a client names by a time alone. Neither was built.

## Independent check

It held, but for the open case, which was staged. Its test fails without it. The scripts about losses in `tests/bugs` give the same verdicts as before on real processes.

**Read:** only a write-off and the polls after it reach this code. The time is logged once, and is never beneath the old one. A group that has stored the true commit still gives it to all. One that has only heard it is given the later time, as after an election before.
The documents stay locked until the decision, which raises the clock, so later writes come above it. The chosen time is foretold, so no fresh read falls among those that fail.
**Not staged:** a backup whose time is among them.

## Closed

The test that was expected to fail passes once every commit is ratified, but only because its transaction now aborts. So two more were staged, in which a transaction commits.

- The lost group answers the read, then prepares, and the commit is acknowledged. [The ratification has the true commit time](../../decisions/ratify-every-commit.md), so nothing is guessed, and no read fails.
  `a_read_that_a_lost_group_has_answered_misses_all_of_a_later_commit` has a clock a minute ahead.
- The lost group's successor commits a new transaction beneath the snapshot. That still showed half, and needed [epochs](../../decisions/epochs.md).
