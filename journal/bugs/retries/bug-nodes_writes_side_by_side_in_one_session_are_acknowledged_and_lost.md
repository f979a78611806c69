# Node's writes side by side in one session were acknowledged and lost

*2027-01-10 · retries · fixed*

**Found by** the independent check of the drivers, 2027-01-10.

**How it showed.** Of two inserts that were sent with `Promise.all` in one session, both were acknowledged and one was stored: 50 of 100 were lost, with no fault.

**Cause.** Driver 7.8 gives both the later number. The first one's receipt answered the second, though that was for another collection.

**Fix.** [A receipt's digest](../../decisions/write-digests.md) covers its statement and its namespace. The second write now fails with `OutcomeUnknown`. It is not run, since it could as well be a retry that its driver has changed.

**Test.** `test_another_statement_under_a_used_number_is_neither_run_nor_acknowledged`, in `tests/test_reused_numbers.py`.
