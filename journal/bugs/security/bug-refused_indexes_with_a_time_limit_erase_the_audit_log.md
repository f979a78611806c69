# Commands that timed out erased the audit log

*2027-01-09 · security · fixed*

**Found by** the independent check of the fixes to security, 2027-01-09.

**How it showed.** Eight `createIndexes` that could never succeed were sent with `maxTimeMS: 1`, and rotated all five files.

**Cause.** [The first fix](bug-refused_indexes_overflow_and_erase_the_audit_log.md) let every change of unknown outcome into the file, whole, so that none could be hidden. But a client chooses its time limit.

**Fix.** Such a line is charged to its user as a refusal is. Past the user's share it goes whole to standard error, and into the file without any field of over 300 bytes. It costs nothing.

**Test.** `test_refused_commands_push_no_record_out` in `tests/test_audit_log.py`, and the bug's script.
