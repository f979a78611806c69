# Writes that were given up came back by a copy, and cost those acknowledged since

*2027-01-05 · transactions · fixed*

Found by reading. Each story begins after an operator has vouched for an old disk, and the group has gone on. Member A still holds [the writes that were given up](../../decisions/given-up-writes.md). The seeded tests had only ever vouched for disks that were current.

## A member copied A's store

**How it showed.** A returns, and a backup needs a copy, because its store is damaged or its disk is empty. It prefers a donor that is not the primary, and A's store is further along than it asks for. It installs that, and drops its log. With the
primary down, the two then elect each other: 26 acknowledged writes were gone. With the primary up, each learnt that its history was given up, and they copied it from each other for ever, while the group took no write.

**The fix.** A checkpoint from before the last vouching is taken only from the primary, or if it is part of the member's own history and that is not in doubt (`may_be_given_up`). The donor cannot be relied on to refuse: it may not know yet.

## A store that was put back cost the log

**How it showed.** Only a member's `store` directory is restored, from before the vouching. It is further along than the log, so the start took it to have outlived the log, and dropped that. The mark was sound, so the member voted at once.

**The fix.** A store that the log does not hold, and that is of an earlier era than the log's end, counts as damaged.

## A could not make a majority with a new primary

**How it showed.** A asked for a copy that held the primary's latest entry. If the third member was down, or was in A's state too, that entry could not be committed without A. The group took no write, even with all three up.

**The fix.** A asks only for what is committed. That may be from before the histories part, so it then drops its log, which it has set aside, and takes the log's old end as its floor. It supports no candidate that it would have refused before.

## Tests and cost

Five tests in `replica/tests/group/given_up.rs` fail without these, from `a_member_with_a_damaged_store_does_not_copy_the_writes_that_were_given_up` on. The last is seeded: A returns among crashes, cuts and one lost disk or store. Seeds 0 to 4,999 pass.
A group that was never vouched for does nothing differently.

## Independent check

All three fixes turn on a term from after a vouching, so a group that was never vouched for is untouched. The seeded tests pass on seeds 700,000 to 701,199. So did 8,000 runs that added stuck and full stores, and a log or a store
put back alone; in half of them, current disks were vouched for first.

**A copy could still bring the writes back.** It was judged by what its donor had applied when it was asked, but a checkpoint holds what has been applied when it is made. A's store was stuck at a point that both histories share,
and then went on. The backup installed the copy and dropped its log, and 26 acknowledged writes were lost. Now a copy from any but the primary is judged again once it is open, as a store is at a start. If it fails, it counts as damaged
and the log stays (`a_copy_that_holds_more_than_was_offered_does_not_cost_the_log`).

**A primary with an empty store had nothing to copy,** as after a restart in a group's first five minutes, so A waited for the third member. It now offers a copy of nothing. Only a member that knows its writes to be given up takes that,
and only once it has set them aside (`a_member_with_writes_that_were_given_up_makes_a_majority_with_a_primary_whose_store_is_empty`). No message changes its form.

**The floor is needed.** Without it, A and a laggard elect each other while the primary is down, and lose writes that the vouched disk held (`a_member_that_has_dropped_its_log_for_an_earlier_copy_elects_no_laggard`).

On real processes, the group with the empty primary stayed down before this change, and now serves; `waybill given-up` printed every document. With all the fixes, 26,400 seeded runs lost nothing and stranded nobody. In those A kept
running through the vouching, stores stuck, checkpoints were slow, and one disk, log or store went back to any of three times.

**A further check read those two fixes, and found no fault.** A store is wiped only straight after `set_aside` has synced a checkpoint of it, with every entry that it lacks. A full disk, or logs that do not part, refuse the
copy of nothing, and so does a member that has not been contradicted. A crash after the wipe leaves the log and the vote as they were. A copy that fails its second judging has replaced a store that was damaged or too far
behind, and it fails the same test at each start.
