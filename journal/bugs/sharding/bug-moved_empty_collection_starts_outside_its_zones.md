# A moved empty collection started outside its zones

*2027-01-09 · sharding · fixed*

**Found by** the second check of every promise, 2027-01-09.

**How it showed.** An empty collection that a drain had once moved was given zones and sharded. All its ranges started in one group, which stored another zone's first documents.

**Cause.** A collection that has been moved is sharded in place, since a new layout would bring to light what the move left behind. Only a hashed key was spread afterwards.

**Fix.** If it is empty, `shardCollection` moves each range into its zone before it returns, by ordinary moves. That costs one move for each range that is out of place.

**Test.** `an_empty_collection_starts_in_its_zones_though_it_has_been_moved` (router), and [the script](../../../tests/bugs/sharding/moved_empty_collection_starts_outside_its_zones.py).
