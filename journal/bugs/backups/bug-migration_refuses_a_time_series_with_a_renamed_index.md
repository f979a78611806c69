# A migration refused a time series whose index was renamed

*2027-01-09 · backups · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09.

**How it showed.** It said that the index existed under another name.

**Cause.** A new time series begins with an index, which only `restore` and `import` dropped.

**Fix.** So does `migrate`.

**Test.** The script, which `make test` runs.
