# A restore dropped a collection that it had listed as a view

*2027-01-09 · backups · fixed*

**Found by** an independent check of restores, 2027-01-09.

**How it showed.** While the restore's `drop` of a view was held up, an application made the name a collection, and wrote to it. The drop erased half of a transaction, which stayed `committed`.

**Cause.** `drop_if_view` listed the name, and then dropped whatever had it.

**Fix.** The router checks, by `drop`'s field `onlyIfView`. The restore then closes the new collection, and marks its commits. An import or a migration into Waybill drops views in the same way.

**Left.** A router of 0.3.0, and MongoDB, have no such condition.

**Test.** The script of this name, which `make test` runs.
