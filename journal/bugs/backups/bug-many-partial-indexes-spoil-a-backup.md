# Many partial indexes made a backup unrestorable

*2027-01-05 · backups · fixed*

**How it showed.** A collection had 40 partial indexes on one key, each with a list of 2,000 numbers. `waybill backup` exited 1, and `restore` refused the whole backup.

**Cause.** One `createIndexes` now has one budget for comparing its indexes with each other. The rehearsal gave them all to one, though the cluster had made them one
at a time, as the restore itself does.

**Fix.** The rehearsal adds them one at a time. In a backup of format 1, an index that the catalog refuses at that step is named and left out, like one that no longer parses.

**Test.** `test_indexes_that_are_too_much_work_for_one_command_are_restored`, in `tests/test_tools_lose_nothing.py`.

**Cost.** None.

**Independent check.** Read: an index that repeats another still refuses the backup. Two new seeds of the random test restored all their backups.
