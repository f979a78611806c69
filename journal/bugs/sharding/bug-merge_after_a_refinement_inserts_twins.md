# `$merge` after a refinement inserts twins

*2027-01-10 · sharding · fixed*

**Found by** the independent check of shard keys, 2027-01-10.

**How it showed.** A `$merge` whose rows had only the old key updated 0 of 10 invoices once the key was refined, and inserted a twin of each.

**Cause.** It matched on the whole new key, and took a missing field for null.

**Fix.** A row is matched on the first key, `_id`, and those of the added fields that it has. `on` may also name `_id` and an earlier key, which was refused. With `whenMatched: "fail"` such a row is an upsert that must insert, since a plain insert would meet only one group. Each such row costs a search, and its batch runs in order.

**What failed.** Matching every row on the first key alone was the first idea. A row that gives the whole key could then meet its twin, which MongoDB's would not.

**Test.** `test_a_merge_that_knows_only_the_old_key_finds_its_documents`, and the script.
