# `import --drop` of a time series stopped half way without the right to `collMod`

*2027-01-09 · backups · fixed*

**Found by** an independent check of the fixes to imports, 2027-01-09. No release had it.

**How it showed.** With the role `readWrite`, MongoDB's measurements were replaced, and the import then failed without giving them the dump's options and indexes.

**Cause.** The new way of replacing a time series with other options takes `collMod`, which that role lacks.

**Fix.** An empty `collMod` comes first. If that is refused, the time series is dropped and filled again, as before.

**Test.** The script, which `make test` keeps.
