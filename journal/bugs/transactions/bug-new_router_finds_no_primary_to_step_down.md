# A new router found no primary to step down

*2027-01-09 · transactions · fixed*

**Found by** a long run of the tests of features in pairs, once, and traced on 2027-01-09.

**How it showed.** `stepDownPrimary` said that a sound group had no primary. As the first command to a router that had just started, it did so in 10 tries of 12.

**Cause.** A survey passes over members that the router's thread has no link with yet, and the command refused on its first survey.

**Fix.** While it would refuse and some member has not answered, it asks again, for up to three seconds. All 12 tries then succeeded.

**Cost.** With a member down, a true refusal takes that long.

**Test.** `test_a_router_that_has_yet_to_reach_a_primary_waits_to_step_it_down`.
