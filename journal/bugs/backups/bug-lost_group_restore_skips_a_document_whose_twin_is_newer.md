# A lost group's restore skipped a document whose twin was newer

*2027-01-09 · backups · fixed*

**Found by.** The independent check of backups, 2027-01-09.

**How it showed.** The document was counted among those that were there already, with exit 0.

**Cause.** A live document with its `_id` and another shard key was taken to be the same one, moved. Nothing stored can tell that from a twin.

**Fix.** It is named, and the command exits 1. The cost is that every document which really has moved out of the lost ranges is named too; see [the decision](../../decisions/what-a-lost-groups-restore-knows.md).

**Test.** `test_a_repair_names_what_may_be_lost_and_doubles_nothing` in `tests/test_lost_group_restore.py`, and [the script](../../../tests/bugs/backups/lost_group_restore_skips_a_document_whose_twin_is_newer.py).
