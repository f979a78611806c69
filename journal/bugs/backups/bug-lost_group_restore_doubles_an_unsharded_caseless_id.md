# A lost group's restore doubled an unsharded caseless `_id`

*2027-01-09 · backups · fixed*

**Found by.** The independent check of backups, 2027-01-09.

**How it showed.** `ada` was put back beside `ADA`, in a collection that was not sharded.

**Cause.** It counted on the insert to be refused, but `allowTwins` skips the collated check.

**Fix.** A collection with a collation [is looked through first](bug-lost_group_restore_doubles_a_caseless_id.md), sharded or not, at the cost of a lookup of each lost `_id`. Doing without `allowTwins` would have lost a capped collection's order.

**Test.** `test_a_repair_names_what_may_be_lost_and_doubles_nothing` in `tests/test_lost_group_restore.py`, and [the script](../../../tests/bugs/backups/lost_group_restore_doubles_an_unsharded_caseless_id.py).
