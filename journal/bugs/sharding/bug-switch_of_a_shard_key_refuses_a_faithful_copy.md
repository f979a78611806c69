# The switch of a shard key refuses a faithful copy

*2027-01-10 · sharding · fixed*

**Found by** the independent check of shard keys' fixes, 2027-01-10.

**How it showed.** With an index on the new key that had `background: true`, or doubles for its directions, the rename always failed with 125. No release had this.

**Cause.** `shardCollection` had made that index on the copy, and the rename compared the specifications byte by byte.

**Fix.** It compares what the indexes do, by the equivalence that `createIndexes` uses, with their names and settings.

**Test.** `test_an_index_on_the_new_key_may_be_spelt_in_any_way`, and the script.
