# A backup omits a range that a vouched image lacks

*2027-01-10 · lost-groups · fixed*

**Found by** [an independent check](../../reviews/moves-and-vouchings.md), 2027-01-10.

**How it showed.** Every query of the collection failed with `RangeLost`, but a backup took 150 of its 200 documents, and exited 0. The manual said that it would fail.

**Cause.** A group refuses the definition, and a backup reads documents as they are stored, with no definition.

**Fix.** Before it gives a vouched group's first page, the router installs the definition of the snapshot's time there. A loss that has been accepted since that time fails the backup too.
To check when the snapshot is taken would have cost every segment of an archive a request for each collection.

**Tests.** `no_backup_leaves_out_a_range_that_a_vouched_disk_lacks`, and the script of this name.
