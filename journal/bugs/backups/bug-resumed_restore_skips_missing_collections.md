# A resumed restore exited 0 with collections missing

*2027-01-05 · backups · fixed*

**How it showed.** A restore was interrupted while it gave collections their names, and some of what it had loaded was then
dropped. Run again, it printed `Restored`, and those collections were missing, or were the cluster's old ones.

**Cause.** It took a part that was not in the staging database to have been renamed, and any collection of the right name for
proof. Nothing compared the result with the backup.

**Fix.** The marker now has a digest of the parts' ids, which a rename keeps. A run carries on only if it finds each of them
under one name or the other, and otherwise starts afresh. Options, shard keys, indexes and counts are compared with the
manifest before the first rename; all but the counts are again after the last, with views and users
(`backup/src/backup/comparison.rs`). The marker is dropped last, and `dropDatabase` is no longer used.

**Test.** `test_a_restore_that_is_carried_on_makes_good_its_parts_and_keeps_what_is_in_place` and
`test_a_restore_compares_its_result_with_the_backup` in `tests/test_tools_lose_nothing.py`.

**Cost.** Each restored collection is read once, to count it. The role `restore` may not read, so for it that is a
`validate`, which reads the indexes too. Not measured.

**An independent check** emptied a collection that was already in place, and ran the restore again. It printed `Restored`, with
the collection empty. A run that would carry on now counts those too, unless their documents may have expired, and starts afresh
if any are lacking. That was a mistake, and [has been undone](bug-resumed_restore_erases_writes_to_restored_collections.md).
