# A restore to a time took a placeholder for the collection

*2027-01-09 · backups · fixed*

**Found by.** The independent check of backups, 2027-01-09.

**How it showed.** `--collection --drop` replaced a live collection with an empty one, for a time when another restore had closed its name.

**Cause.** The option that marks a placeholder was stripped, and nothing had looked at it. An ordinary backup did the same once the staging database had been dropped.

**Fix.** Both [refuse a closed name](bug-archiver_reports_health_beside_an_unfinished_restore.md). A closed collection that is no placeholder can still be had from an archive, by its own name.

**Test.** `test_a_time_with_a_closed_name_is_neither_claimed_nor_restored_and_a_later_one_is` in `tests/test_archive_health.py`, the test after it, and [the script](../../../tests/bugs/backups/restore_to_a_time_takes_a_placeholder_for_the_collection.py).
