# `restore --drop` showed a view with another collation as empty

*2027-01-09 · backups · fixed*

**Found by** an independent check of restores, 2027-01-09.

**How it showed.** A read of the view during the restore found nothing, with no error.

**Cause.** `collMod` cannot change a view's collation, so the restore dropped the view and made it again.

**Fix.** `create` takes `replaceView`, which does both in one write to the catalog.

**Cost.** A router of 0.3.0 cannot, and gets the two steps. A collection that gives way to a view, or a view to a collection, is still dropped first.

**Test.** The script of this name, which `make test` runs.
