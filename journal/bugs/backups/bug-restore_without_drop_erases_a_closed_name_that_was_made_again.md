# A restore without `--drop` erased a closed name that was made again

*2027-01-09 · backups · fixed*

**Found by** the independent check of the fixes to restores, 2027-01-09.

**How it showed.** An application dropped a placeholder and wrote there. The restore renamed its own collection over that, and exited 0.

**Cause.** It counted on finding its placeholder, and renamed with `dropTarget`.

**Fix.** The rename replaces only a collection that is still closed, which the router checks in the same step. Looking first would have left a race. A router of 0.3.0 cannot check.

**Test.** The script, which `make test` runs.
