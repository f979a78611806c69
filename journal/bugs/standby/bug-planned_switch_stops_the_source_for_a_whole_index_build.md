# A planned switch stopped the source for a whole index build

*2027-01-10 · standby · fixed*

**Found by.** The independent check of the reworked standby, 2027-01-10.

**How it showed.** With the follower running, neither cluster took writes for 12 s, while the standby built an index of 100,000 documents.

**Cause.** Before the stop, `promote` waited only for the standby's time, which a follower advances during a build.

**Fix.** It also waits until the checkpoint lists no build. That costs a read of the checkpoint for each look.

**What is left.** An index that the source finishes between that look and the stop is still built during the outage.

**Test.** `test_no_source_is_stopped_while_the_standby_builds_an_index` in `tests/test_promotion.py`, and [the script](../../../tests/bugs/standby/planned_switch_stops_the_source_for_a_whole_index_build.py).
