# A failed import's late `$out` emptied a time series in MongoDB

*2027-01-09 · backups · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09.

**How it showed.** The connection broke at the `$out`. The import dropped its stand-in, and the late `$out` then wrote nothing over the time series.

**Cause.** A late rename fails without its source, but a late `$out` takes a missing source for an empty one.

**Fix.** The stand-in is kept, and named, unless the server has plainly refused the `$out`.

**Test.** The script, which `make test` runs.
