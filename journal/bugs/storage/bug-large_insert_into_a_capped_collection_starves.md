# A large insert into a capped collection starved

*2027-01-09 · storage · fixed*

Found by the independent check of promises, 2027-01-09.

**Cause.** Small inserts took the room that it had made.

[The fix of the refused insert](bug-refused_insert_evicts_from_a_capped_collection.md) stores it in its first step, so there is no room to take. Later inserts help to evict, and wait as it does.

**Test.** `a_large_insert_ends_beside_small_ones_that_would_take_its_room` in `crates/shard/tests/shard/capped.rs`.
