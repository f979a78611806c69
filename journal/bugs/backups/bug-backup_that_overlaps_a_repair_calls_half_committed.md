# A backup that overlapped a repair called half of a transaction committed

*2027-01-09 · backups · fixed*

**Found by** the independent check of the fixes to restores and vouching, 2027-01-09.

**How it showed.** It picked its time before `--lost-group`, and listed outcomes after it.

**Cause.** It asked whether the loss was repaired by then, and so inherited the repair's certain outcomes.

**Fix.** It asks as of its own time.

**Cost.** None.

**Test.** The script of this name, which `make test` runs.
