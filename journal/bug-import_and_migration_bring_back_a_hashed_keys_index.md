# An import or a migration brought back a hashed key's dropped index

**Found by** an independent check of the operator's tools, as a lead, 2027-01-09.

**How it showed.** The copy had an index that the original lacked. It changed no answer.

**Cause.** `shardCollection` makes an index on the key, and only a restore took it away again.

**Fix.** Both drop it if the original's indexes are known and none is on that key. A key from `--shard-key` keeps its index.

**Test.** `test_a_hashed_keys_dropped_index_stays_dropped` in `tests/test_migrate.py`, and `test_an_import_leaves_out_a_hashed_keys_index_only_if_it_was_dropped` in `tests/test_tools_lose_nothing.py`.
