# A promotion left a source with a silent group taking writes

*2027-01-10 · standby · fixed*

**Found by.** The independent checks of the standby, 2027-01-10.

**How it showed.** With one of the source's two groups down, `promote` exited 0, and both clusters acknowledged writes.

**Cause.** It asked every group for a time before it sent the stop, and took 4 s of silence for a source that was gone, though that had answered.

**Fix.** [Once anything has answered, silence is a failure](../../decisions/promoting-a-standby.md). The command stops the groups that answer, and opens the standby undrained only with `--without-source`. That costs the operator about 20 s and a second command.

**Test.** `test_a_source_with_a_silent_group_is_stopped_where_it_answers_and_is_not_promoted_over` in `tests/test_promotion.py`, and [the script](../../../tests/bugs/standby/promotion_leaves_a_source_with_a_silent_group_taking_writes.py).
