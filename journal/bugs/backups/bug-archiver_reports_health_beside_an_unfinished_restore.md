# The archiver reported health beside an unfinished restore

*2027-01-09 · backups · fixed*

**Found by.** The independent check of backups, 2027-01-09.

**How it showed.** A restore was killed among its renames, and given up. No later time could be restored whole, and the archiver never warned.

**Cause.** A time was refused for the restore's marker, which outlasts the closed names. The archiver knew nothing of that rule.

**Fix.** One rule, `check_open`, refuses closed names, and nothing else. The archiver asks it of each listing: while it fails, it warns and sends no
`noteBackup`. It also stores `closed/N`, from which `--list-times` shows such times. A closing between two segments is found from its events.
Archives of format 30 have no such objects, so only a restore finds theirs.

**Not chosen.** Restoring such a time would give some collections as that restore had left them and others as before, which no client ever saw.

**Cost.** One small object for each such segment.

**Test.** `test_a_time_with_a_closed_name_is_neither_claimed_nor_restored_and_a_later_one_is` in `tests/test_archive_health.py`, and [the script](../../../tests/bugs/backups/archiver_reports_health_beside_an_unfinished_restore.py).
