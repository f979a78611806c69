# An import refused twins in a collection that was emptied for it

*2027-01-09 · backups · fixed*

**Found by** the independent check of the fixes to the tools, 2027-01-09.

**How it showed.** A zoned collection, emptied as `import --drop` advises, took back half of its export.

**Cause.** [The first fix](bug-import_refuses_the_twins_of_its_own_export.md) covered only a collection that the import had made.

**Fix.** It covers any that was empty at the start.

**Test.** The script, which `make test` runs.
