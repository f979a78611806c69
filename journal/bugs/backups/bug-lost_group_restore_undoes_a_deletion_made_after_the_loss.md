# A lost group's restore undid a deletion made after the loss

*2027-01-09 · backups · fixed*

**Found by.** The independent check of backups, 2027-01-09.

**How it showed.** Two documents that had been deleted on healthy disks came back, with exit 0.

**Cause.** It asked only what was live.

**Fix.** Accepting a loss makes every group keep its changes, and the restore reads their deletions before each batch. [The decision](../../decisions/what-a-lost-groups-restore-knows.md) has the costs.

**Test.** `test_a_repair_undoes_no_deletion_since_the_loss_even_while_it_runs` and the next in `tests/test_lost_group_restore.py`, and [the script](../../../tests/bugs/backups/lost_group_restore_undoes_a_deletion_made_after_the_loss.py).
