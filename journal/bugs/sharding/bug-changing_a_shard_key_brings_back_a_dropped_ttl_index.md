# Changing a shard key brings back a dropped TTL index

*2027-01-10 · sharding · fixed*

**Found by** the independent check of shard keys' fixes, 2027-01-10.

**How it showed.** A TTL index was dropped while the copy caught up. The copy kept it and expired 20 of 20 documents, and the rename accepted that copy.

**Cause.** The rename let the copy have any further index.

**Fix.** It may have only one on its own shard key, which expires nothing. Otherwise the rename fails with 125, and the copy must be made again. An index that is wanted only under the new key is now made after the switch.

**Test.** `test_the_rename_undoes_no_change_to_an_index`, and the script.
