# A late `dropIndexes` took a restored collection's unique index

*2027-01-05 · backups · fixed*

**How it showed.** A restore exited 0, and the collection accepted duplicates. A paused router had run the first copy of the
`dropIndexes` that follows `shardCollection`, on the backup's index of the same name.

**Cause.** The restore repeated a command whose first copy could still run.

**Fix.** Its commands carry [permits](bug-import_repeats_drop_and_loses_documents.md), which it revokes before it repeats
one.

**Test.** `test_a_late_drop_of_an_index_spares_the_restored_one` in `tests/test_tools_lose_nothing.py`.

**Cost.** That of permits.

**An independent check** read where permits are checked, and found no way round them for `dropIndexes`. It staged nothing new.
