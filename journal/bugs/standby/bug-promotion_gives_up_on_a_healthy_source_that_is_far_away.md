# A promotion gave up on a healthy source that was far away

*2027-01-10 · standby · fixed*

**Found by.** The independent checks of the standby, 2027-01-10.

**How it showed.** At 340 ms, `promote` exited 0 with about 280 acknowledged writes missing, and the source still writable.

**Cause.** One limit of 4 s covered a dozen round trips, and its end was taken for consent.

**Fix.** Each step has its own patience, which grows with the time that the login took, and [running out of it opens nothing](../../decisions/promoting-a-standby.md).

**Test.** `test_a_source_that_is_slow_to_answer_is_drained` in `tests/test_promotion.py`, and [the script](../../../tests/bugs/standby/promotion_gives_up_on_a_healthy_source_that_is_far_away.py).
