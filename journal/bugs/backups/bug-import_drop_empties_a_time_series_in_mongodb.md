# A broken connection emptied MongoDB's time series

*2027-01-09 · backups · fixed*

Found by the independent check of the fixes to imports and migrations, 2027-01-09.

`import --drop` exited 1, and left none of 500 measurements.

**Cause.** MongoDB renames no time series, so the import dropped it and then copied the stand-in. On a failure it dropped the stand-in too.

**Fix.** `$out` replaces the measurements in one step, and the indexes follow. MongoDB 8.3 refused it for other `timeseries` options or an ordinary
target, and it keeps the old lifetime. So where options differ, or with a shard key, the drop remains: a lost `create` is repeated, and any failure
keeps the stand-in and names it. The name is incomplete meanwhile. Renaming `system.buckets.NAME` was accepted by a server without logins, but
goes behind the view that names the fields, and was not used.

**Test.** `test_mongodb_keeps_a_whole_time_series_through_its_replacement` in `tests/test_mongodb_tools.py`.
