# Upserts of `ada` and `ADA` both inserted

*2027-01-09 · sharding · fixed*

Found by the independent check of reshaping, 2027-01-09.

Every later read by that `_id` found two documents.

**Cause.** An upsert locked only the bytes of its `_id` in the other groups. Even with no race, one whose other conditions failed missed the duplicate there.

**Fix.** It locks a turn, as for [racing upserts under a collation](bug-collated_upserts_with_the_shard_key_race.md), and each group looks for the `_id` in its collated index.

**Test.** `test_an_upsert_by_id_finds_another_spelling_in_another_group` in `tests/test_collated_keys.py`.
