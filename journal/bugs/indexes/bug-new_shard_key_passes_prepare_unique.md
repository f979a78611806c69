# A new shard key passed `prepareUnique`

*2027-01-09 · indexes · fixed*

Found by the independent check of reshaping, 2027-01-09.

An update that changed a shard key made a new duplicate.

**Cause.** The document arrives as a restored one does, and a restore may bring old duplicates.

**Fix.** A restore never runs in a transaction, and a change of key always does, so only the first is excused. No message changes, and it costs nothing.

**Test.** `test_a_new_shard_key_makes_no_duplicate_under_prepare_unique` in `tests/test_unique_conversion.py`.
