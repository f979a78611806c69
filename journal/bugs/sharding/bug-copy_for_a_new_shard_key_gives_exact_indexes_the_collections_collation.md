# A copy for a new shard key gives exact indexes the collection's collation

*2027-01-10 · sharding · fixed*

**Found by** the independent check of shard keys, 2027-01-10.

**How it showed.** An exact TTL index became caseless, and deleted 40 of 40 documents that were to stay.

**Cause.** `listIndexes` leaves a simple collation out, as MongoDB 8.3 does, and an index that names none takes its collection's.

**Fix.** The steps name the simple collation. And a rename over a read-only collection fails with 125 unless the copy has all of its options and indexes.

**Test.** `test_an_exact_index_stays_exact`, and the script.
