# A refused sharding left its unique index

*2027-01-09 · sharding · fixed*

Found by the independent check of definitions, 2027-01-09.

`prepareUnique` on another index ruled the key out after `shardCollection` had built its own.

**Cause.** Only `createIndexes` with `unique` waited for an announced key.

**Fix.** So does any index that refuses duplicates, and every `collMod` of an index, since hiding one or making it unique can rule a key out too. Those commands now wait as long as the sharding takes.

The other changes of several steps were read for going by name. `createIndexes`, `dropIndexes` and `collMod` look again by name only before their one decisive write, which is as if they had come later.
`split` and the first spreading of a hashed collection can meet a namesake, but change only where its documents are.

**Test.** `a_sharding_that_prepare_unique_rules_out_leaves_no_index` in `crates/router/tests/router/changes.rs`.
