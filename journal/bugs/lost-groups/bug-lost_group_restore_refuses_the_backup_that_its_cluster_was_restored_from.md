# A lost group's restore refuses the backup that its cluster was restored from (open)

*2027-01-10 · lost-groups · open*

**Found by** the independent check of the operator's tools, 2027-01-10.

**How it showed.** It says that the backup was taken after the loss.

**Cause.** Each accepted loss puts a cluster's time an hour ahead, and the command compares the backup's time with another cluster's.

**Fix.** None yet.

**Test.** As an expected failure, [the script](../../../tests/bugs/lost-groups/lost_group_restore_refuses_the_backup_that_its_cluster_was_restored_from.py).
