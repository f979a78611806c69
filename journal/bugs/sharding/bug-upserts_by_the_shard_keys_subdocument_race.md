# Racing upserts by the shard key's subdocument each inserted

*2027-01-09 · sharding · fixed*

Found by the independent check of the core, 2027-01-09.

`{sensor: {id: 7}}` made several documents in a collection sharded by `sensor.id`.

**Cause.** Only an equality on the very path counted as giving the key.

**Fix.** `Filter::given` looks into subdocuments; see [racing upserts under a collation](bug-collated_upserts_with_the_shard_key_race.md). Such a write is still searched for: sending it directly would move its receipt away from where an older router looks.

**Test.** `test_racing_upserts_by_the_shard_keys_subdocument_make_one_document` in `tests/test_collated_keys.py`.
