# An import said that it had replaced MongoDB's time series, and had not

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

**Cause.** MongoDB refuses to rename a time series. The import took that for a lost reply, since both collections had the same id: none.

**Fix.** A rename is recognised only by an id that exists. In MongoDB, a time series is dropped once every stand-in is whole, and then copied from its
own. So it is written twice, and is incomplete meanwhile.

**Test.** `test_an_export_of_mongodbs_time_series_is_imported_on_either_side` in `tests/test_mongodb_tools.py`.
