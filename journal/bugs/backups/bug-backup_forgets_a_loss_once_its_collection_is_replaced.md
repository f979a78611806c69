# A backup forgot a loss once its collection was replaced

*2027-01-09 · backups · fixed*

**Found by** the independent check of the fixes to restores and vouching, 2027-01-09.

**How it showed.** A restored copy was renamed over the emptied collection. The next backup restored half of a transaction as `committed`.

**Cause.** Only the losses of collections that still existed were counted. That was meant to keep statuses exact after a whole restore.

**Fix.** Every loss counts until `--lost-group` has repaired it.

**Cost.** If it is made good in any other way, all later backups have the transactions from before it, and from restores, as unknown.

**Test.** The script of this name, which `make test` runs.
