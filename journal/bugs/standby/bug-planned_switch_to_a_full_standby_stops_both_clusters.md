# A planned switch to a full standby stopped both clusters

*2027-01-10 · standby · fixed*

**Found by.** The independent checks of the standby, 2027-01-10.

**How it showed.** The source was stopped for good, and the drain waited for room without end.

**Cause.** The only proof was a change of mode, which may use a full group's reserve.

**Fix.** Before a source that is whole is stopped, the standby must reach its present time, and every group must have room. That adds a round to a switch, while the source still takes writes, and a second if no follower runs.

**Test.** `test_no_source_is_stopped_for_a_standby_that_cannot_take_the_rest` in `tests/test_promotion.py`, and [the script](../../../tests/bugs/standby/planned_switch_to_a_full_standby_stops_both_clusters.py).
