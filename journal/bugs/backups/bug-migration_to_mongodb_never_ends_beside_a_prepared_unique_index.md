# `migrate` cannot carry a `prepareUnique` index with duplicates to MongoDB

*2027-01-09 · backups · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09.

**How it showed.** With prepareUnique and old duplicates, --check passes and every cut-over to MongoDB exits 1.

**Cause.** Align_one makes the index with prepareUnique before the copy.

**Fix.** In MongoDB the index is made without it, and the cut-over sets it after the comparison. A migration that was stuck makes the index again, and goes on. It costs one `collMod` for each such index.

**Test.** [The script](../../../tests/bugs/backups/migration_to_mongodb_never_ends_beside_a_prepared_unique_index.py), which `make test` runs. It now also checks that the target ends with `prepareUnique`.
