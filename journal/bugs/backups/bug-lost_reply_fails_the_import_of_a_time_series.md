# A lost reply failed the import of a time series

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

A repeated `dropIndexes` got "index not found". The import now shares the restore's `drop_index`, which allows for that.

**Test.** `test_a_lost_reply_does_not_fail_a_time_series` in `tests/test_import_replacing.py`.
