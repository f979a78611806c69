# A new range can race the removal of its zone's last group

*2027-01-09 · sharding · fixed*

**Found by** the independent check of the fixes to long turns, 2027-01-09.

**How it showed.** UpdateZoneKeyRange and removeShardFromZone of the zone's only group both succeed, leaving a range in a zone with no group.

**Cause.** `leave_key_zone` lists entries and then pulls unconditionally; `set_zone_range` reads the groups only before it stores.

**Fix.** The removal claims its group, lists the entries, and goes on only if its claim has survived. A new range is stored first, and then cancels the claim on a group of its zone.
If there is none by then, it is withdrawn and refused, though its bounds stay split. A router that died between those two steps could still leave such a range, so a later fix reversed their order.

**Test.** `a_zone_gets_a_range_or_loses_its_last_group_but_never_both` (router), and [the script](../../../tests/bugs/sharding/zone_range_races_the_removal_of_its_last_group.py).
