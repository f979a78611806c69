# Hiding an index cost the standby a whole copy

*2027-01-10 · standby · fixed*

**Found by** the independent checks of the standby, 2027-01-10. The follower was refused for 30 s, and then copied everything.

**Cause.** The standby was still building the index that replaced the shard key's, and the replayed `collMod` ran ahead of it.

**Fix.** Hiding and dropping now share one rule, from which a tool is excused, and the checkpoint keeps track of the build. Making the `collMod` wait for the build was tried first. It held every later write back as long, and the script ran out of its 420 s on a busy machine. See [the decision](../../decisions/a-standby-compares-states.md).

**Test.** `test_an_index_that_is_building_stops_no_change_and_a_promotion_waits_for_it`, in `tests/test_follower.py`, and `tests/bugs/standby/hiding_an_index_costs_the_standby_a_whole_copy.py`.
