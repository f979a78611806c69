# `NoWritesPerformed` was shown for a bulk write that had written

*2027-01-10 · retries · fixed*

**Found by** the independent check of drivers, 2027-01-10.

**How it showed.** A later command of a `bulk_write` was refused. The application saw the label, sent the call again as the manual said, and paid twice.

**Cause.** The label spoke of one copy of one command, and applications see calls. A router cannot tell a bulk write's second command from a call of its own.

**Fix.** The label is never sent, and the manual says that no label means that nothing was written. The labels are now decided in one table, `crates/wire/src/labels.rs`.

**Rejected.** Keeping it for commands without a number. A bulk write with an `updateMany` in it has none in any of its commands.

**Cost.** An application can no longer send an `updateMany` again by itself once its driver's three tries have been refused. Where an earlier try lost its reply, drivers now report the last refusal in place of that.

**Tests.** [The script](../../../tests/bugs/retries/no_writes_performed_is_shown_for_a_bulk_write_that_has_written.py), `tests/test_refusals.py`, and the refusals in `tests/test_drivers_writes.py`.
