# An import replaced a time series with its raw buckets

*2027-01-09 · backups · fixed*

Found by the independent check of the fixes to imports and migrations, 2027-01-09.

`system.buckets.NAME.bson` was imported without its metadata. The command exited 0, and no query found a measurement.

**Cause.** Exports had begun to hold buckets, and the import knew them only by their metadata.

**Fix.** In BSON with no metadata they are known by their shape, since a pipe has no name. A bucket does not name its `metaField`, so the time series
that it goes to does, and its replacement stays a time series. With no such target the file is refused. The cost is that an ordinary collection
of documents shaped exactly like buckets needs its metadata, or JSON.

**Test.** `test_buckets_without_metadata_are_unpacked_or_refused` in `tests/test_mongodb_tools.py`.
