# A stranger wrote into `$queryStats`

*2027-01-09 · security · fixed*

**Found by** the independent check of roles, 2027-01-09.

**How it showed.** A client with no login sent `find` with `apiStrict` and a field outside the Stable API. Its shapes filled the statistics, and pushed real ones out.

**Cause.** The shape was noted, and the API checked, before the login was. Only error 13 kept a command out of the statistics.

**Fix.** A command has no shape until it has been authorised. It costs nothing.

**Test.** `test_a_stranger_is_refused_before_anything_is_counted` in `tests/test_audit_log.py`.
