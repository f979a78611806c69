# An import refused its own export of MongoDB's time series

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

It took the type `timeseries` in the metadata to mean compressed buckets. It now [goes by each record](../../decisions/time-series-in-dumps.md), and
refuses only one that is compressed.

**Test.** `test_an_export_of_mongodbs_time_series_is_imported_on_either_side` in `tests/test_mongodb_tools.py`.
