# A standby and its promotion lacked an acknowledged index

*2027-01-10 · standby · fixed*

**Found by** the independent checks of the standby, 2027-01-10. `$text` failed on the new cluster, after a switch at a lag of 0.1 s.

**Cause.** The follower left a build running after a second, and nothing remembered that.

**Fix.** The checkpoint lists the builds. They count as lag, and a promotion waits for them, so it can take as long as a build. Changes go on being applied meanwhile. See [the decision](../../decisions/a-standby-compares-states.md).

**Test.** `test_an_index_that_is_building_stops_no_change_and_a_promotion_waits_for_it`, in `tests/test_follower.py`, and `tests/bugs/standby/standby_and_its_promotion_lack_an_acknowledged_index.py`.
