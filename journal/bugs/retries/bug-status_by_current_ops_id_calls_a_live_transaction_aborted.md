# A status by `$currentOp`'s ID called a live transaction aborted

*2027-01-10 · retries · fixed*

**Found by** the independent check of statuses, 2027-01-10.

**How it showed.** With logins, an operator took an idle transaction's `lsid` from `$currentOp`, named its user, and was told `aborted`. It kept its locks, and committed. Naming a user of the wrong database gave `aborted` too.

**Cause.** That `lsid` is the session as it is stored. With `user`, the command derived a stored session from it again, and settled a transaction that never existed. It did the same for any name at all.

**Fix.** A stored session ends in its user's secret tag of 40 bits, so one that has the named user's tag is taken as it is. That covers the IDs in `clusterStatus` too.
Before another user's ID is called `aborted` or `unsettled`, that user must exist, or have used the session, here or in a restored backup. Otherwise the answer is `UserNotFound`.

**Cost.** One more read of the catalog for such an answer. The ID of a dropped user's session that was never used gets the error, where it was `aborted`.

**What was not done.** Showing the driver's ID in `$currentOp` would have given the same false answer to a program that passes that `lsid` with `asStored`.

**Tests.** `test_the_id_that_current_op_shows_settles_its_transaction` and `test_a_user_who_never_existed_has_no_status_and_a_dropped_one_keeps_it`, in `tests/test_authentication.py`.
