# A new range can race the removal of its zone's last group

*2027-01-09 · sharding · open*

**Found by** the independent check of the fixes to long turns, 2027-01-09.

**How it showed.** UpdateZoneKeyRange and removeShardFromZone of the zone's only group both succeed, leaving a range in a zone with no group.

**Cause.** `leave_key_zone` lists entries and then pulls unconditionally; `set_zone_range` reads the groups only before it stores.

**Fix.** None has been tried yet.

**Test.** [The script](../../../tests/bugs/zone_range_races_the_removal_of_its_last_group.py), as an expected failure.
