# A transaction that was called aborted committed after a switch

*2027-01-10 · standby · fixed*

**Found by** the independent checks of the standby, 2027-01-10. A stalled worker woke up on the new cluster, and an invoice was paid twice.

**Cause.** `aborted` rests on the catalog's fences, and the follower carried only commits.

**Fix.** The catalog's outcome log names the fences that change, behind the gate `LOGGED_FENCES`. The follower lists them all once, and then follows them. They are kept as restored outcomes that are `fenced`, which refuse that one ID for that one user. A stopped source refuses to call a new ID aborted, since its standby might not hear. Each `aborted` costs one more request to the catalog. See [the decision](../../decisions/a-standby-compares-states.md).

**Test.** `test_an_id_that_was_called_aborted_cannot_commit_after_a_promotion`, in `tests/test_follower.py`, and `tests/bugs/standby/aborted_transaction_commits_after_a_planned_switch.py`.
