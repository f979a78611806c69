# A primary that stalled in step with its heartbeat kept the lead

*2027-01-09 · replication · fixed*

**Found by** reading, in the independent check of members, 2027-01-09. It was then shown in the replica's tests, and not on real processes.

**How it showed.** A primary that ran for 5 ms in every 150 never handed over, though one that ran in every 125 did.

**Cause.** Each tick was due a heartbeat after the last one ran. So such a primary woke just in time for it, and its echoes came back within the same burst.

**Fix.** A member that times echoes also asks to run a third of the way to its next tick. If it sleeps through both, its lateness counts from the first.

**Cost.** An idle primary wakes once more in each heartbeat.

**Test.** `a_primary_that_stalls_in_step_with_its_heartbeat_hands_over`.
