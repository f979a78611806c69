# Racing upserts by a collated shard key each inserted

*2027-01-09 · sharding · fixed*

Found by the independent check of reshaping, 2027-01-09.

Identical upserts of 30 logins made about 100 documents.

**Cause.** `Filter::equality` answers where matches are stored, and so gives no string under a collation. Its callers also took it to say whether the client had given a key.

**Fix.** `Filter::given` answers the second question. That alone cures the script, but not `oslo` beside `OSLO`, which insert in two groups and meet in neither. So such upserts [lock a turn](../../decisions/keys-under-a-collation.md), and search again. One that inserts is now a transaction in every group that it searched, and searches twice.

**Test.** `test_racing_upserts_of_one_key_make_one_document_however_they_spell_it` in `tests/test_collated_keys.py`.
