# A resumed restore left a renamed collection without expiry

*2027-01-09 · backups · fixed*

**Found by** an independent check, 2027-01-09. A collection that was renamed between two runs never got its TTL index's lifetime.

**Cause.** Expiry was started after the last rename, by name.

**Fix.** [A restore now does everything before it opens a collection](../../decisions/a-restore-finishes-with-a-collection-before-opening-it.md).

**Test.** `test_an_opened_collection_has_its_lifetimes_and_keeps_its_commits`, in `tests/test_resumed_restores.py`.
