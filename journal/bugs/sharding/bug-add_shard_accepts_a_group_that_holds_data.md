# `addShard` accepted a group that held another catalog's collections

*2027-01-05 · sharding · fixed*

**How it showed.** The catalog was lost and formed again, the data group was added again, and a backup was restored. The new catalog gave out
the old collection ids, so a restored collection held another database's documents.

**Cause.** No group recorded which catalog it belonged to.

**Fix.** The catalog's [founding](../storage/bug-disk_from_before_a_rebuild_takes_over.md) stands for the cluster. `addShard` *enrols* a group under it before
listing the group, through the group's log (`shard/src/enrolment.rs`). A group that is enrolled elsewhere is refused, and no router heeds it. A running
router also keeps to the first catalog that it met.

**Tests.** `test_a_new_catalog_refuses_the_old_ones_group` in `tests/test_identity.py`, and `a_running_router_does_not_take_a_new_catalog_for_its_own`.

**Cost.** A new request and a new row. Routers must be restarted after the catalog is formed again.

**An independent check** ran the script and read the fix, and found nothing. It staged nothing else.
