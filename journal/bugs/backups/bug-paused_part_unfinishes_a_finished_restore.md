# A paused part made a finished restore unfinished

*2027-01-09 · backups · fixed*

**Found by** an independent check of the operator's tools, 2027-01-09. A machine that woke after `Restored` brought the staging database back, so backups were refused.

**Cause.** When its permit was revoked it took another, and its inserts made their collections.

**Fix.** A loader takes a permit only while its run's marker is there. A part whose run has gone waits for the next, or says that the restore has finished.

**Test.** `test_a_part_that_wakes_after_the_end_leaves_the_restore_finished`, in `tests/test_resumed_restores.py`.
