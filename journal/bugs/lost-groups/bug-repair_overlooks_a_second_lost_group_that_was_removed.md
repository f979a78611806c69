# A repair overlooked a second lost group that had been removed

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the fixes to restores and vouching, 2027-01-09.

**How it showed.** `--lost-group` for one of two lost groups exited 0, and half of a transaction was `committed`.

**Cause.** The tools learn of losses from `listShards`, which left out those of a group whose successor had been removed.

**Fix.** Its `losses` counts removed groups too. That costs nothing.

**Test.** The script of this name, which `make test` runs.
