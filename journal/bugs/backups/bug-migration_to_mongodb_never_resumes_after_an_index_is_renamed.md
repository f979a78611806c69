# A migration to MongoDB never resumed after an index was renamed

*2027-01-09 · backups · fixed*

**Found by** the independent check of migrations, 2027-01-09.

**How it showed.** Every run ended with "Index already exists with a different name".

**Cause.** The target's only index on the shard key could not be dropped, and the new one could not stand beside it.

**Fix.** It takes [the same way out](bug-migration_never_resumes_after_a_new_index.md).

**Test.** The script, which `make test` runs.
