# A restore that had been given up was carried on

*2027-01-09 · backups · fixed*

**Found by.** The independent check of backups, 2027-01-09.

**How it showed.** The operator had opened the closed names. A later `--drop` of that backup restored only those, and printed `Restored`.

**Cause.** The marker alone said to carry on.

**Fix.** If none of the remaining names is closed, the run was given up, and the command starts afresh. If only some have been opened, either course would erase
writes, so it changes nothing and says how to choose. [The rest of the rule](bug-resumed_restore_erases_writes_to_restored_collections.md).

**Test.** `test_a_restore_that_was_given_up_is_not_carried_on` in `tests/test_tools_lose_nothing.py`, and [the script](../../../tests/bugs/backups/restore_that_was_given_up_later_restores_only_some_collections.py).
