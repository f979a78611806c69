# A migration never resumed after unique keys were renumbered

*2027-01-09 · backups · fixed*

**Found by** the independent check of migrations, 2027-01-09.

**How it showed.** Every run gave up once 10,000 documents were waiting for a key.

**Cause.** The events that would free those keys came later in the stream.

**Fix.** It takes [the same way out](bug-migration_never_resumes_after_a_new_index.md), once in a run. If the target refuses as many again, the run fails as before.

**Test.** The script, which `make test` runs.
