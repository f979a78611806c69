# A cluster manager stopped every backup by a zone range

*2027-01-10 · security · fixed*

**Found by** the independent check of [the fix for `restoring`](bug-user_of_one_database_stops_every_backup.md), 2027-01-10.

**How it showed.** One `updateZoneKeyRange` made a collection in the staging database, and every backup then failed.

**Cause.** That command goes by a right on the cluster, and so passed no check of rights on data.

**Fix.** On that database it needs the role `restore`.

**Test.** `test_only_the_role_restore_can_leave_what_passes_for_an_unfinished_restore` in `tests/test_roles.py`, and [the script](../../../tests/bugs/security/cluster_manager_stops_every_backup_by_a_zone_range.py).
