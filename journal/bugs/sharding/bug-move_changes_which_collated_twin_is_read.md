# A move changed which collated twin was read

*2027-01-09 · sharding · fixed*

Found by the independent check of reshaping, 2027-01-09.

A session missed its own write after a move.

**Cause.** A collated string was taken for no `_id` at all, so twins were not sorted. Sorting them was not enough: under the query's collation the shard keys `oslo` and `OSLO` tie.

**Fix.** `Filter::given` finds the `_id`, and the shard key is [sorted by its bytes](../../decisions/keys-under-a-collation.md). In a sharded collection, a read by a collated `_id` that finds something now runs twice, and a single write is searched for, unless the filter fixes the shard key's bytes.

**Test.** `test_no_move_changes_which_twin_comes_first` in `tests/test_collated_keys.py`.
