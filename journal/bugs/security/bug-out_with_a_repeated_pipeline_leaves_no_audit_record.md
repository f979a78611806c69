# A repeated field hid `$out` from the audit log

*2027-01-09 · security · fixed*

**Found by** the independent check of roles, 2027-01-09.

**How it showed.** An `aggregate` with `pipeline` twice emptied a collection, and left no line.

**Cause.** The log looked at the first `pipeline`, and the handler took the second.

**Fix.** A command, or any document that is read as arguments, may not have a field twice (40413, as in MongoDB). And the handler now opens the record itself, from the stages that it will run, and names the target.

It had three siblings. A second `$db` made the log name the wrong database. An index with `key` twice was recorded by the one that was not built. And 64 unknown options, with `ignoreUnknownIndexOptions`, kept a TTL out of the record.

**Cost.** A few comparisons of names in each command.

**Test.** `test_a_repeated_field_hides_no_change` in `tests/test_audit_log.py`.
