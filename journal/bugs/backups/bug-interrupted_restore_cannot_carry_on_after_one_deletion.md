# An interrupted restore could not carry on after one deletion

*2027-01-09 · backups · fixed*

**Found by.** The independent check of backups, 2027-01-09.

**How it showed.** Without `--drop`, every further run said that the cluster already had the collection, and names stayed closed.

**Cause.** [The same recount](bug-resumed_restore_erases_writes_to_restored_collections.md).

**Fix.** The same.

**Test.** `test_a_restore_that_is_carried_on_makes_good_its_parts_and_keeps_what_is_in_place` in `tests/test_tools_lose_nothing.py`, and [the script](../../../tests/bugs/backups/interrupted_restore_cannot_carry_on_after_one_deletion.py).
