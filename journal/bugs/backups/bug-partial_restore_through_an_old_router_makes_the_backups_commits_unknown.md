# A partial restore through a router of 0.3.0 made the backup's commits unknown

*2027-01-09 · backups · fixed*

**Found by** an independent check of upgrades, 2027-01-09.

**How it showed.** This build's `restore --collection --drop` erased none of the backup's commits, but they all became `OutcomeUnknown`.

**Cause.** A partial restore stores them only as `spared`, since the cluster may have lost their writes. A router of 0.3.0 spares only what is certain.

**Fix.** The command that marks carries a field which such a router refuses. The tool then stores the commits as certain, marks, and stores them as `spared` again.
The reply decides, and not the cluster's version, since a cluster that is not finalised may have new routers alone.

**Cost.** Through such a router the outcomes are sent twice more. While it marks, a transaction that went with a lost group is `committed`, as 0.3.0's own restore left it for good.
That router cannot be asked whether there has been a loss.

**Test.** The script of this name, which needs a build of 0.3.0.
