# A router that was cut off called a new transaction unknown

*2027-01-09 · lost-groups · fixed*

**Found by** an independent check, 2027-01-09. Its statement got `OutcomeUnknown` with no label, so the driver gave up.

**Cause.** [The check before advising a rerun](bug-restored_commit_is_called_transient_by_a_slow_router.md) gave that error if no group answered.

**Fix.** It closes the connection then, as when a claim cannot be heard. That promises nothing, and a driver runs the work again.

**Test.** [The script](../../../tests/bugs/lost-groups/cut_off_router_calls_a_new_transaction_unknown_after_a_loss.py).
