# A damaged base refused a restore that an earlier base could give

*2027-01-09 · backups · fixed*

**Found by** an independent check of backups, as a lead, 2027-01-09.

**How it showed.** `restore --to-time` changed nothing and exited 1, though the archive had an earlier base and every segment since.

**Cause.** Only the latest base before that time was tried.

**Fix.** If a base's list or one of its chunks cannot be read, the documents are taken from the base before it, unless a gap lies between. The time, the definitions and the outcomes are found as before, so damage to a segment still refuses the restore.

**Cost.** What had been read of the damaged base is read again from the earlier one.

**Test.** `test_an_earlier_base_stands_in_for_a_damaged_one` in `tests/test_archive_health.py`.
