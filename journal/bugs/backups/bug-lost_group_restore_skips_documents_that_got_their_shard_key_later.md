# A lost group's restore skipped documents that got their shard key later

*2027-01-09 · backups · fixed*

**Found by.** The independent check of backups, 2027-01-09.

**How it showed.** None of 50 came back, none was named, and it exited 0.

**Cause.** Only the backup's version of a document was asked whether it was in a lost range.

**Fix.** Where a shard key can change, every other document of the backup is looked up too. One that is nowhere, with no deletion on record, is named, and the
command exits 1. It is not put back, since a healthy group may have deleted it; see [the decision](../../decisions/what-a-lost-groups-restore-knows.md). It costs a lookup of each `_id` of such a collection.

**Test.** `test_a_repair_names_what_may_be_lost_and_doubles_nothing` in `tests/test_lost_group_restore.py`, and [the script](../../../tests/bugs/backups/lost_group_restore_skips_documents_that_got_their_shard_key_later.py).
