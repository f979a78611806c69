# An import or a migration brings back a hashed key's dropped index

*2027-01-10 · backups · fixed*

**Found by** an independent check of the operator's tools, 2027-01-09.

**How it shows.** The copy has an index that the original lacked, which changes no answer. If another index has taken its name, the import exits 1 and leaves the collection unsharded.

**Cause.** `shardCollection` makes an index on the key, and only a restore takes it away again.

**What failed.** Dropping it if the original listed none on that key. That caused `copy_in_sharded_mongodb_loses_the_index_of_a_hashed_id`, and compared keys without the order of their fields. It was undone.

**Fix.** In Waybill alone, an import drops whatever index the sharding itself has just made for a dumped hashed key. Sparse and partial indexes cannot serve a key, so they are made afterwards. `migrate` still leaves the spare index.

**Test.** `test_indexes_come_back_as_they_were_and_show_mongodb_no_option_of_ours` in `tests/test_import_replacing.py`.
