# Go showed `NoWritesPerformed` for an update that was applied

*2027-01-10 · retries · fixed*

**Found by** the independent check of drivers, 2027-01-10.

**How it showed.** Under overload one copy was refused, the next was applied and lost its reply, and the third was refused. The application saw the label, and paid again.

**Cause.** The label is true of a call only if the driver reports an earlier doubt in its place. Go's keeps only errors that have a server's code.

**Fix.** [The label is never sent.](bug-no_writes_performed_is_shown_for_a_bulk_write_that_has_written.md) Such a refusal has `RetryableWriteError`, which says that the write may have been applied.

**Tests.** [The script](../../../tests/bugs/retries/go_shows_no_writes_performed_for_an_update_that_was_applied.py), and `test_an_application_is_not_told_that_nothing_was_written_if_an_earlier_copy_may_have_been`.
