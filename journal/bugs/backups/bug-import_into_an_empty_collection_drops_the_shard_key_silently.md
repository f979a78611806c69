# An import into an empty collection left out the shard key

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

Only a collection that the import made was sharded. Now an empty one is too. One that has documents, or refuses the key, stays as it is with a
warning, as for its options.

**Test.** `test_a_shard_key_comes_back_on_its_own_index` in `tests/test_import_replacing.py`.
