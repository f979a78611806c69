# A sound disk was wiped after a brief start and a missed change

*2027-01-09 · replication · fixed*

**Found by** the independent check of the fixes to replaced machines, 2027-01-09. One of those fixes had caused it.

**How it showed.** A member of five was stopped while it waited at the restart gate, and another was then replaced. At its next start it took its own disk for a fork, and wiped its store.
[The script](../../../tests/bugs/replication/sound_disk_is_wiped_after_a_brief_start_and_a_missed_change.py) shows it.

**Cause.** Peers store the disk generation that a run asks for, but the run stored it only on passing. So the next run did not know the one that they named.

**Fix.** A disk syncs each claim before it probes with it, and keeps up to 64 until it passes the gate. A peer that names any of them knows this disk. That is sound because a fork begins by passing the gate, which forgets them.
They are filed among the disk generations, under numbers that no member has, which format 30 passes over.

**Rejected.** Keeping only the last claim fails if a later start reaches nobody. Deriving the draw from the disk would give two copies of it the same generation.

**Cost.** One more sync at a start with no mark.

**Test.** `so_does_one_that_had_been_stopped_at_the_gate`, in the replica's tests.
