# Writes that waited for one lock left other deadlocks unbroken

*2027-01-09 · limits · fixed*

**Found by** the independent check of the fixes to long turns, 2027-01-09.

**How it showed.** Behind 36 updates of 4 MB, a deadlock in another database lasted 30 s.

**Cause.** No request of over 1 KiB could join a lock's queue, where deadlocks are found.

**Fix.** [The same rule](bug-batches_waiting_for_one_lock_stop_a_groups_other_writes.md), up to 192 MiB.

**Test.** The script, which `make test` runs.
