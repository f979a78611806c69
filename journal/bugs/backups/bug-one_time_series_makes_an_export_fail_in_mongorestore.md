# One time series made mongorestore give up on an export

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

Its metadata listed an index on `_id`, which MongoDB refuses for a time series, and its file had measurements where mongorestore expects buckets. An
export now writes [what mongodump would](../../decisions/time-series-in-dumps.md).

**Test.** `test_mongodb_takes_a_dump_of_a_time_series` in `tests/test_mongodb_tools.py`.
