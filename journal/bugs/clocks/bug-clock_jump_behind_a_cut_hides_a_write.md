# A clock that jumped behind a new cut hid a write from a transaction

*2027-01-05 · clocks · fixed*

**How it showed.** A primary's clock jumped 30 s ahead just as one router was cut off from it. A transaction began on that router after a write
there and a later one elsewhere, and saw only the later.

**Cause.** A snapshot is taken from the router's clock, which keeps up only with the clocks that it hears of. A transaction asked a group for its
time only if that had [stopped answering pings](../transactions/bug-cut_off_router_sees_later_write_without_earlier.md), which takes most of a second to show.

**Fix.** It no longer rests on any delay. There are two parts.

- *The roll call.* As a transaction begins, beside its claim, every group is asked for a time that covers all that it has acknowledged. A primary
  confirms that it still leads before it answers. Nothing is read or written in a group until the snapshot is at or above such an answer. If it is
  beneath, it moves, or the transaction gets a write conflict. No transaction waits for a group that it does not touch (`router/src/transaction/roll_call.rs`).
- *Foretelling.* A commit's time is the latest of its votes, so the other participants could not cover it until the decision came, which is after
  the client is told. Now they are told the time before anyone learns of the commit, and cover it with their ceilings (`tally` in `transaction/settle.rs`).

Asking only at the first use of a group would be as safe. But on a busy group that answer is always above the snapshot, so transactions that
only read would conflict. Saying how long ago the transaction began would save the messages, but rests on two machines' clocks keeping one rate.

**Tests.** `a_snapshot_covers_a_write_behind_a_cut_that_its_router_has_not_noticed` fails without the first part, and
`a_snapshot_covers_a_commit_whose_time_came_from_a_group_that_it_never_hears` without either. The simulator's main workload now holds every
transaction to `FreshRead`.

**Cost.**

- A request to *every* group for each transaction, or for all that begin together on one thread. So that this stays bounded, a thread's roll calls
  are a millisecond apart for each 16 groups, and a first statement waits for the next: up to 3 ms at 60 groups.
- A commit across groups takes one more round trip, with its locks held. If a participant loses its primary between its vote and that
  message, the commit waits for the election, as it already did if the vote was lost.
- **That work grows with the cluster.** With 60 groups on one idle machine, the main job at 4,000 writes a second did 212 writes per processor-second
  (205 to 215) where it had done 290 (285 to 294), and its median move took 41 ms (39 to 47) in place of 28 (23 to 31). With five groups it was 703 (676 to 705) against
  708 (705 to 723), and 9.5 ms (9.4 to 10.1) against 8.1 (7.4 to 8.4). Those are three alternate runs of 8 s, of this commit and the one before, built without link-time optimisation.
- A transaction that touches a group which answered late, and had acknowledged a later write by then, may be run again even if it only reads.
- Protocol: the requests `RollCall` and `Foretell`, and the reply `Acknowledged`.

**Limits.** A snapshot session's later reads keep the time of its first, as before, which is fresh only for the documents that that one examined.

**An independent check** found that this had brought a hang. A router whose route still named a group that had been removed and stopped failed every
transaction there with `TransientTransactionError`, until some plain request replaced the route: the roll call failed before the read or write that
would have done so. Such a group is now passed over, since it can serve nothing
(`a_transaction_gets_past_a_route_that_names_a_group_which_has_been_removed_and_stopped`).

It also found a transaction that still missed an earlier write. Its query went through a global index, whose keeper had been deposed and lacked the write's entry, so the
write's group was never touched and its answer never needed. A transaction now always looks entries up afresh, for which a keeper must prove that it leads. That costs each lookup
a round to the keeper's backups. The script `deposed_keeper_in_a_transaction` shows the miss without it.

- A write to a range that had moved to a group with a fast clock is seen, by a router that has heard of neither
  (`a_snapshot_covers_a_write_to_a_range_that_has_moved_to_a_group_with_a_fast_clock`).
- With no fault, none of 2,439 transactions that only read five busy groups had to be run again. With clocks jumping, and faults, up to 1 in 100 failed.
- The `promises` drill now fails a transaction that misses an earlier write, where it only counted them. [Its runs](../../decisions/one-fate.md#how-it-is-checked) include global indexes and moves.
- A later check found that [a view's definition could still be stale](../catalog/bug-transaction_reads_a_view_from_before_its_change.md), since no roll call goes to the catalog.
- A commit outlasts a failover, or a full disk, between a vote and `Foretell` (`a_commit_outlasts_a_failover_or_a_full_disk_between_a_vote_and_its_foretelling`).
