# A collated upsert held up every upsert of its shard key

*2027-01-09 · sharding · fixed*

Found by the independent check of the fixes to writes, 2027-01-09. No release had it.

An open transaction's upsert of one order made upserts of the tenant's other orders wait or conflict.

**Cause.** It held [its shard key's turn](../../decisions/keys-under-a-collation.md) until its commit.

**Fix.** A client's transaction never searches again, so it takes no such turn. Nor does an upsert that gives an `_id`. Other inserting upserts of one collated shard key still queue, each for one commit.

**Test.** `test_an_open_transactions_upsert_holds_up_no_other_of_its_shard_key` in `tests/test_collated_keys.py`.
