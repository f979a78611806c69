# `import --drop` never replaced a time series whose index was renamed

*2027-01-09 · backups · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09.

**How it showed.** Into MongoDB it failed at its last step, on every run.

**Cause.** MongoDB's `$out` cannot copy such an index, and that refusal was not among those after which the time series is made again.

**Fix.** It is now.

**Test.** The script, which `make test` runs.
