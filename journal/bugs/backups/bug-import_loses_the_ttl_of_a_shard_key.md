# An import left a collection without the TTL on its shard key

*2027-01-05 · backups · fixed*

**How it showed.** Importing a collection that was sharded on its TTL field failed, and left the index without its lifetime.

**Cause.** The shard key's index was made first, without its lifetime, and making it again with one is a conflict.

**Fix.** That index is made once, as it is.

**Test.** `test_a_collection_sharded_on_its_ttl_field_is_imported_with_its_ttl` in `tests/test_tools_lose_nothing.py`.

**Cost.** Documents of such a collection whose time is up expire during the import, and not just after it.

**Independent check.** Staged. Such an index with a name of its own, and a unique one, went through a backup and a restore, and
through an export and an import as BSON, JSON and compressed JSON. The indexes and shard keys were the same.

**A second** found that the bug remained if the index had `1.0` where the shard key had `1`, as MongoDB's old shell writes it. Keys are now compared by meaning
(`test_a_shard_keys_index_keeps_its_ttl_however_its_direction_is_written`).

**A third** tried eleven shapes of index: directions written as a long, a decimal, 5 and -1, and compound, hashed, sparse, partial and hidden ones. Each came back as it was. Where only a descending or a
longer index served the shard key, the import adds the key's own beside it.
