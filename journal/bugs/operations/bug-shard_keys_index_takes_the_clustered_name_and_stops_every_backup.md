# A shard key's index took the clustered index's name, and stopped every backup

*2027-01-09 · operations · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09. 0.3.0 has it too.

**How it showed.** An empty collection, whose clustered index was named `depot_1`, was sharded by `depot`. Every backup was then refused.

**Cause.** Sharding an empty collection makes the key's index by its own path, which did not look at that name.

**Fix.** The index is then named `depot_1_key`. A restore [leaves out](bug-index_made_unique_beside_its_twin_stops_every_backup.md) one that was stored with the clash. A backup of 0.3.0 was restored so by hand, with its document and exit 1.

**Cost.** None.

**Test.** `test_a_shard_keys_index_does_not_take_the_clustered_name`.
