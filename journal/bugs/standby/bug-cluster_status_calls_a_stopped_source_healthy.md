# `cluster status` called a stopped source healthy

*2027-01-10 · standby · fixed*

**Found by.** The independent checks of the standby, 2027-01-10.

**How it showed.** A source that had handed over to its standby refused every write for good, and `cluster status` found nothing to say.

**Cause.** A member's status did not have the cluster's mode.

**Fix.** Members report that they have been stopped, and the verdict says `HANDED OVER`. It costs one field of the status.

**Test.** `test_a_source_with_a_silent_group_is_stopped_where_it_answers_and_is_not_promoted_over` in `tests/test_promotion.py`.
