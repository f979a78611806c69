# A restore gave up at once if its routers were down

*2027-01-05 · backups · fixed*

**How it showed.** In a [run of the `restore` workload](../../reviews/checks-of-the-last-round.md) under a storm, one restore of 160 began while both routers were dead, and exited 1. It had changed nothing.

**Cause.** A restore that has begun waits four minutes for a router, but its first connection was tried once. A backup's was not.

**Fix.** It connects as a backup does.

**Test.** `test_so_does_a_restore`, in `tests/test_backup.py`, which fails without the fix.

**Cost.** With a mistyped address it warns at once, and fails only after four minutes.

**Independent check, by reading only.** It found no fault: the wait is bounded, comes before any change, and is not made for `--check` or where every server has turned it away.
