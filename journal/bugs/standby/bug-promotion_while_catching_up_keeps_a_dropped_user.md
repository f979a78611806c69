# A promotion while catching up kept a dropped user

*2027-01-10 · standby · fixed*

**Found by** the independent checks of the standby, 2027-01-10. The user could read what was written after the drop, for good.

**Cause.** A long round moved the checkpoint many times, and applied its users only at the end.

**Fix.** A round's users come before its first change. No event dates them and old snapshots are gone, so they may be later than the data, but never earlier. See [the decision](../../decisions/a-standby-compares-states.md).

**Test.** `test_a_user_is_dropped_no_later_than_the_writes_that_followed`, in `tests/test_follower.py`, and `tests/bugs/standby/promotion_while_catching_up_keeps_a_dropped_user.py`.
