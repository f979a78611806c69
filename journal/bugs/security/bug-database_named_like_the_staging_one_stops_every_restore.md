# A database named like the staging one stopped every restore

*2027-01-10 · security · fixed*

**Found by** the independent check of [the fix for `restoring`](bug-user_of_one_database_stops_every_backup.md), 2027-01-10.

**How it showed.** Beside `WAYBILL_UNFINISHED_RESTORE`, `restore --drop` failed.

**Cause.** The staging database was held to the rule that no two names differ only in case.

**Fix.** It is exempt, so a cluster that already has such a database can be restored too.

**Test.** `test_only_the_role_restore_can_leave_what_passes_for_an_unfinished_restore` in `tests/test_roles.py`, and [the script](../../../tests/bugs/security/database_named_like_the_staging_one_stops_every_restore.py).
