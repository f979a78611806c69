# An import or a migration brings back a hashed key's dropped index

*2027-01-09 · backups · fixed*

**Found by** an independent check of the operator's tools, 2027-01-09. It is still open.

**How it shows.** The copy has an index that the original lacked, which changes no answer. If another index has taken its name, the import exits 1 and leaves the collection unsharded.

**Cause.** `shardCollection` makes an index on the key, and only a restore takes it away again.

**What failed.** Dropping it if the original listed none on that key. That caused `copy_in_sharded_mongodb_loses_the_index_of_a_hashed_id`, and compared keys without the order of their fields. It was undone.

**Left to try.** Do that only in Waybill, and shard before making any index, as a restore does.

**Test.** The script, as an expected failure.
