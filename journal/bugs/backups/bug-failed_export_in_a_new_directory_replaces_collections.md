# An export that failed in a new directory replaced collections

*2027-01-09 · backups · fixed*

Found by the independent check of the fixes to imports and migrations, 2027-01-09.

`import --drop` replaced the collections that a killed export had finished, and then exited 1.

**Cause.** Only a mark beside a collection's file stopped a replacement. One with no file yet was merely reported.

**Fix.** Both pass one check, before anything is changed. A finished collection can still be chosen with `--collection`.

**Test.** `test_an_export_that_failed_before_a_collections_first_file_replaces_nothing` in `tests/test_import_replacing.py`.
