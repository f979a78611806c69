# A new shard key made two of one collated `_id`

*2027-01-09 · sharding · fixed*

Found by the independent check of reshaping, 2027-01-09.

`p-7` and `P-7` ended with one shard key.

**Cause.** The document arrived as a restored one does, and a restore is excused any duplicate in the collated `_id_` index.

**Fix.** The rules of every write are now in `shard/serve/rules.rs`, where a new shard key has a `Provenance` of its own. It passes a twin only if that has another shard key, and waits for the twin's lock, since a key can change while the index entry stays. A restore is still excused, so that a pair which this bug stored can be restored. It costs a read of each twin that is spelt differently.

**Test.** `test_a_new_shard_key_is_refused_only_if_a_collated_twin_has_it` in `tests/test_collated_keys.py`.
