# An import lost a shard key that was on a compound index

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

Only an index on exactly the key was made before sharding. So sharding made its own, whose name could be taken. Now every index that begins with the
key comes first.

**Test.** `test_a_shard_key_comes_back_on_its_own_index` in `tests/test_import_replacing.py`.
