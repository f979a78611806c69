# A laggard that knew of lost writes kept quiet about them

*2027-01-05 · replication · fixed*

**How it showed.** An independent check tested a claim in [the limits that remain](../../decisions/unavoidable.md), and it was untrue. One member is far behind, but hears heartbeats. The other two reboot, on old disks or on an old and an empty one. The group
went on without the writes, and without a word, though the laggard had been told that they were committed.

**The cause.** At the [gate](../../decisions/restart-gate.md), a member spoke only of what its log held.

**The fix.** It also names the latest entry that it has heard to be majority-committed, if it lacks that (`report` in `replica/src/gate.rs`). The others then wait for a log that holds it, or for an operator. With one lost disk, such a log always exists.

**Test.** `a_laggard_that_has_only_heard_of_writes_stops_a_group_whose_other_disks_have_lost_them`.

**The cost.** None. It is kept in memory only, so a laggard that restarts, or heard nothing, still cannot tell. Two lost disks remain outside the model.

**Independent check.** It asked whether one lost disk, or a loss of power, can now stop a group. Neither can. A primary proposes nothing until its first entry is committed,
so a target that rises within a term is on two disks, and the one that is left reports it. `what_a_laggard_has_heard_stops_no_group_that_loses_power_or_one_disk` stages both. Heartbeats have [since](../limits/bug-machine_restored_with_its_memory.md#a-laggard-that-has-heard-refuses) come to name the committed entry outright.
