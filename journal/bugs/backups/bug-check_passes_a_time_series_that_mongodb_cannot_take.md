# A migration's check passed a time series that MongoDB cannot take

*2027-01-09 · backups · fixed*

Found by the independent check of streams, 2027-01-09.

The cut-over then failed on it. The check knew one only by MongoDB's listing. It now goes by the options, and lists one unless both sides are Waybill.

**Test.** `test_a_migration_to_mongodb_lists_a_time_series_as_an_obstacle` in `tests/test_mongodb_tools.py`.
