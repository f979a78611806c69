# A restore on the source took the standby's key zones away

*2027-01-10 · standby · fixed*

**Found by** the independent checks of the standby, 2027-01-10. Of 200 documents, 100 were then outside their zone.

**Cause.** No event tells of zones, so only a whole copy carried them.

**Fix.** Each comparison of definitions brings the ranges to the source's. A sharding is replayed after taking them from the round's listing, so a restore's documents are loaded in their zones. A zone with no group on the standby gives a warning each time, and changes go on. See [the decision](../../decisions/a-standby-compares-states.md).

**Test.** `test_key_zones_follow_the_sources_through_a_restore`, in `tests/test_follower.py`, and `tests/bugs/standby/restore_on_the_source_takes_the_standbys_key_zones_away.py`.
