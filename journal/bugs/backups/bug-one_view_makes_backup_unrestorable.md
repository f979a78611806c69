# One view made a whole backup unrestorable

*2027-01-05 · backups · fixed*

**How it showed.** A view bucketed by `$$NOW` and a deadline. Once the deadline had passed, every backup with that view was
refused by `restore`, though it had passed `--check`.

**Cause.** A restore parsed each view with the time of the restore in place of `$$NOW` and `$$CLUSTER_TIME`, in the rehearsal
and again in the router. A release with a stricter parser would have done the same.

**Fix.** Both use `View::check_restored`, which needs no clock. It checks what a view may read, and that its stages are of
known kinds; a view that does not parse is named, and comes back as it was. So, now, does
[a validator](bug-first-release-backup-refused-whole.md). A backup now also rehearses its own restore, and exits 1, keeping its files, if
that would be refused.

**Test.** `test_a_view_whose_time_has_passed_is_restored`, `test_what_only_the_first_release_accepted_stops_no_restore` and
`test_a_backup_that_could_not_be_restored_is_kept_and_fails` in `tests/test_tools_lose_nothing.py`.

**Cost.** With `checkNesting: false`, most mistakes in a view show only when it is read. A backup's last step costs what
`restore --check` does: it computes each document's index keys, with up to about 512 MiB of memory, and reads a collection
once for each 16 million unique keys. Not measured.

**An independent check** read the rehearsal beside the restore's own steps, and found no difference. It staged nothing new.
