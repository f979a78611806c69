# A change that a switch refused had been made

*2027-01-10 · standby · fixed*

**Found by.** The independent check of the reworked standby, 2027-01-10.

**How it showed.** A rename that raced the stop got `UserWritesBlocked`, but had been made and drained. Repeated on the new cluster with `dropTarget`, it left 1 of 101 documents.

**Cause.** The check of the mode after a change gave the same error as a refusal before it.

**Fix.** A command that changes a definition reads the mode first. If the cluster was writable then, a later refusal for the mode becomes `HostUnreachable`, whose outcome is unknown. So does that of a `$out` after its rename. It costs each such command one request to the catalog, and one that the stop catches before its first write is called unknown too.

**What failed.** The first read was within the audited part of the command. So a command without the right had waited, and left a record of having begun. `tests/test_audit_log.py` found that.

**Test.** `test_a_change_that_was_made_before_the_stop_is_not_called_refused` in `tests/test_promotion.py`, and [the script](../../../tests/bugs/standby/change_that_a_switch_refuses_has_been_made.py).
