# An operator's `killCursors` was not recorded

*2027-01-09 · security · fixed*

**Found by** the independent check of roles, 2027-01-09.

**How it showed.** `hostManager` ended another user's cursor, and `cluster.log` had no line.

**Cause.** The log chose by the command's name, and left out every `killCursors`, since drivers send those all day.

**Fix.** The handler knows whose cursors they are, and opens a record where it asks for the right to end another's. It costs nothing.

**Test.** `test_only_the_kill_of_anothers_cursor_is_recorded` in `tests/test_audit_log.py`.
