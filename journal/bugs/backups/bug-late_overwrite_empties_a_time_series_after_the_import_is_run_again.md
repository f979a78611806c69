# A late `$out` emptied a time series after the import was run again

*2027-01-09 · backups · fixed*

**Found by** the independent check of the fixes to the tools, 2027-01-09.

**How it showed.** The second run exited 0, and the first one's `$out` then left nothing.

**Cause.** [The first fix](bug-late_overwrite_of_a_failed_import_empties_a_time_series_in_mongodb.md) kept the stand-in, but the next run drops it.

**Fix.** The pipeline itself fails if its stand-in has gone, by a division by the number of documents that it finds there.

**Test.** The script, which `make test` runs.
