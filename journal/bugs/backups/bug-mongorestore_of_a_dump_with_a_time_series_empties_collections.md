# mongorestore could not restore mongodump's dump of a time series

*2027-01-09 · backups · fixed*

Found by the independent check of public reports, 2027-01-09.

With `--drop` it dropped each collection, failed on the time series, and gave up with the others part filled.

**Cause.** A time series was listed with the type `collection`, and yet the option `timeseries`. mongodump goes by the type, and dumped measurements.
mongorestore goes by the option, and sent them to `system.buckets.NAME`, which was refused.

**Fix.** It is listed as MongoDB lists it, and [that name gives and takes buckets](../../decisions/time-series-in-dumps.md). It takes bare
measurements too, so the dumps that were made of 0.3.0 restore.

**Test.** `test_mongodump_of_a_time_series_is_restored_to_the_byte` in `tests/test_mongodb_tools.py`.
