# A stopped migration's late delete erased documents after the cut-over

*2027-01-09 · backups · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09.

**How it showed.** A `delete` that was held up on a slow link arrived after `--cut-over` had exited 0, and took 100 documents with their later writes.

**Cause.** Each run revokes the permit, but the threads that mirror documents never took one. We read the other tools' threads, and they do.

**Fix.** They take one. Each of their writes now reads the catalog. MongoDB has no permits, so a migration to it still has this risk; the manual says what to do.

**Test.** The script, which `make test` runs.
