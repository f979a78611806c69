# A copy's restore called a removed group's lost transaction committed

*2027-01-09 · backups · fixed*

**Found by** the independent check of the fixes to restores and vouching, 2027-01-09.

**How it showed.** None of its writes was back, and its status went from unknown to `committed`.

**Cause.** A partial restore was cautious only if `listShards` showed a loss, and that leaves out a successor which has been removed.

**Fix.** No partial restore calls any commit certain. The cluster's own ledgers answer for those that it still has, so that costs no status.

**Test.** The script of this name, which `make test` runs.
