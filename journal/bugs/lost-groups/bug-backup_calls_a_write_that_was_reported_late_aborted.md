# A backup called a write that was reported late aborted

*2027-01-09 · lost-groups · fixed*

**Found** by the independent check of the fixes to statuses, 2027-01-09. The write was `OutcomeUnknown` in its own cluster, and `aborted` in a restored one.

The cause and the fix are those of [the retry that ran again](bug-retry_runs_again_though_its_router_has_reported_it.md).

**Test.** `tests/bugs/backup_calls_a_write_that_was_reported_late_aborted.py`.
