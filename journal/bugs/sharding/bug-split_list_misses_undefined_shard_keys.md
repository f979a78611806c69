# A divided `$in` missed undefined shard keys

*2027-01-05 · sharding · fixed*

**How it showed.** `{key: {$in: [null, 7]}}` missed a document whose shard key was BSON's `undefined`, which `{key:
null}` found.

**Cause.** The router gave null only to the owner of null, though it matches two keys.

**Fix.** The owner of `undefined` gets it too.

**Test.** `test_null_in_a_list_of_shard_keys_finds_undefined_in_another_group` in `tests/test_same_answers.py`.

**Cost.** None.

**An independent check** tried finds, counts and updates with null in `$in`, `$or` and `$and`, under hashed, ranged and
compound keys. All agreed with an unsharded collection.
