# A lost group's restore doubled a caseless `_id`

*2027-01-09 · backups · fixed*

**Found by.** The independent check of backups, 2027-01-09.

**How it showed.** `ada` was put back beside `ADA`.

**Cause.** The query used the collection's collation, but its results were filed by their bytes.

**Fix.** `_id`s, live or deleted, are filed under the live collection's collation; see [the decision](../../decisions/what-a-lost-groups-restore-knows.md).

**Test.** `test_a_repair_names_what_may_be_lost_and_doubles_nothing` in `tests/test_lost_group_restore.py`, and [the script](../../../tests/bugs/backups/lost_group_restore_doubles_a_caseless_id.py).
