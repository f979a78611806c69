# A promoted cluster with an old catalog refused new collections

*2027-01-10 · backups · fixed*

**Found by** [the check of the standby](../../reviews/check-of-the-standby.md), 2027-01-10.

**Cause.** A vouching passed the catalog's mode on to a group, and never the groups' to the catalog. A stopped source could likewise forget its stop, and take changes to its collections again.

**Fix.** Reconciling the catalog ends with `spread_mode`, which gives everyone the latest mode that any group has. Every mode was first the catalog's, so that is safe.
The old disk's checkpoint does not say `promoted`. Only a promotion can open a standby that has a checkpoint, so the status says `promoted` all the same, and gives no time.

**Tests.** [The script](../../../tests/bugs/backups/promoted_cluster_with_an_old_catalog_refuses_new_collections.py), and `a_catalog_takes_the_mode_that_it_forgot_from_the_groups` in `router/vouching.rs`.
