# An import replaced a name that a restore had closed

*2027-01-09 · backups · fixed*

**Found by** an independent check of the operator's tools, 2027-01-09. The restore then renamed its own collection over it, and erased a later write.

**Cause.** Any command with a permit could rename over a closed name, and an import has one.

**Fix.** Only a rename out of the staging database can.

**Test.** `test_an_import_replaces_no_closed_name`, in `tests/test_resumed_restores.py`.
