# An import replaced a collection without its unique index

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

The dump had a number twice, so its unique index was refused. The import exited 1, but had replaced the collection.

**Cause.** Only refused records counted against a replacement.

**Fix.** So do a refused unique index and a refused shard key.

**A lead, proved: an import across a loss.** A group that was lost after a stand-in had been counted left it a part, which was renamed over the real
one. A check before the rename would not do, since a rename waits for the lost group's successor. [Accepting a loss now voids the
permit](bug-cut_over_empties_a_collection_and_says_done.md) that the rename carries, and the import takes no new one. Without `--drop` it exits 1 too.

**Tests.** `test_nothing_is_replaced_without_its_unique_index_or_shard_key` and `test_an_import_across_a_loss_fails_and_replaces_nothing` in
`tests/test_import_replacing.py`.
