# An export without a role left out shard keys

*2027-01-10 · backups · fixed*

**Found by** an independent check, 2027-01-10.

**How it showed.** A user with only `read` got a warning and exit 0. Importing that with `--drop` unsharded the collection.

**Fix.** `collStats` tells any reader whether a collection is sharded. If it is, the export writes the rest, leaves its mark of an unfinished collection, and exits 1. Failing whenever keys are hidden would have refused every reader's export of unsharded collections.

**Test.** `test_a_reader_can_export_all_but_keys_and_reserved_collections` in `tests/test_authentication.py`.
