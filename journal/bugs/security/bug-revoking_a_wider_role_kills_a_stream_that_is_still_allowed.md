# Revoking a wider role killed a stream that was still allowed

*2027-01-09 · security · fixed*

**Found by** the independent check of clients, 2027-01-09.

**How it showed.** A user with `read` lost their stream and cursor when `readAnyDatabase` was revoked.

**Cause.** A cursor rested on the widest right that its user had, which bounded their number.

**Fix.** It rests on the right that it needed. Past 256 of those in one cursor or transaction, only the widest are kept, as before.

**Test.** `test_work_outlasts_a_wider_role_that_it_does_not_need`.
