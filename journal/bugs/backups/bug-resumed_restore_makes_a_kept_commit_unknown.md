# A resumed restore made a kept commit unknown

*2027-01-09 · backups · fixed*

**Found by** an independent check, 2027-01-09. A transaction in a collection that was already in place went from `committed` to `OutcomeUnknown`.

**Cause.** Every run marked all that the backup lacked, before its renames and again after them.

**Fix.** [A restore now does everything before it opens a collection](../../decisions/a-restore-finishes-with-a-collection-before-opening-it.md).

**Test.** `test_an_opened_collection_has_its_lifetimes_and_keeps_its_commits`, in `tests/test_resumed_restores.py`.
