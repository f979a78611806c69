# `migrate` cannot carry a `prepareUnique` index with duplicates to MongoDB

*2027-01-09 · backups · open*

**Found by** the independent check of the operator's tools, 2027-01-09.

**How it showed.** With prepareUnique and old duplicates, --check passes and every cut-over to MongoDB exits 1.

**Cause.** Align_one makes the index with prepareUnique before the copy.

**Fix.** None has been tried yet.

**Test.** [The script](../../../tests/bugs/migration_to_mongodb_never_ends_beside_a_prepared_unique_index.py), as an expected failure.
