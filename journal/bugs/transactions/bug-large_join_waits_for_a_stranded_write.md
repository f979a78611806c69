# A large join waited for a stranded write

*2027-01-05 · transactions · fixed*

**How it showed.** A join whose results could not be held back waited for an election if a group that it read held a write to the joined collection which was prepared with the electing group.
So did one whose keys changed in each of 16 trial runs. This was what was left of [an earlier bug](bug-large_join_waits_for_unrelated_group.md).

**Cause.** A probe for a whole collection waited for all its prepared writes, since one of them might have been acknowledged at a time above the group's clock.

**Fix.** That wait has been needless since [commit times are foretold](../clocks/bug-clock_jump_behind_a_cut_hides_a_write.md). A fresh read's time now covers what has been foretold, as a roll call's answer does (`shard/src/read.rs`),
and a probe is a fresh read of no document. A search at that time waits for just the prepared writes that it meets, as a transaction's does.
So trial runs need no probes of their own, and the limit of 16 is gone. Each run keeps to the groups that had answered when it began, and if it needs another it waits for that one (`router/src/read/freshness.rs`).

**`QueryPlanKilled`.** The run that hands results out can fail where waiting would not. It used to be made for any group that was half a second late, which takes no fault.
It is now made only while the router has no primary for each group that has not answered: an election, a cut link, or pings that go unanswered. A search for no key, which needs no group, no longer counts as needing them all.

**Tests.** In `router/outages.rs`, `and_so_does_a_join_whose_results_cannot_be_held_back`, `a_join_that_cannot_be_held_back_waits_for_a_group_that_is_only_busy` and `a_join_that_searches_for_no_key_needs_no_more_groups` fail without the fix.
The first also reads a stale document if the time does not cover what was foretold.
On real processes, none of 11,131 small joins of documents that transactions kept equal was stale or torn, through 19 outages of up to three groups.

**Cost.** A join that cannot be held back waits for a group that is slow but keeps its primary. No format changes. Not measured.

**Independent check.** Nothing was found. The first test does fail without the foretold time. `a_join_sees_a_commit_whose_time_was_foretold_to_an_earlier_primary` adds a failover, and fails if that time is not covered by a ceiling.
On real processes, 37,914 joins read documents that 5,838 transactions kept equal, through 123 moves and 23 pauses. None was stale or torn, and none failed. All were small, and the clocks agreed.
By reading, `QueryPlanKilled` needs a group for which the router has no primary.
