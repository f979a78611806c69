# A restored view erased half of a commit, which stayed committed

*2027-01-09 · backups · fixed*

**Found by** the independent check of the fixes to restores and vouching, 2027-01-09.

**How it showed.** A closed name that is a view in the backup was dropped and made again. The restore dropped that collection, and exited 0.

**Cause.** Only renames checked that a name was still closed.

**Fix.** The drop that makes way for a view checks that too, in the router.

**Cost.** Such a restore exits 1. Run again, it closes the name and marks the commit.

**Test.** The script of this name, which `make test` runs.
