# A large insert into a capped collection took minutes

*2027-01-09 · storage · fixed*

Found by the independent check of promises, 2027-01-09.

**Cause.** Each slice ran the whole statement again, and a large document left it time for one eviction, with a search of its own.

[The fix of the refused insert](bug-refused_insert_evicts_from_a_capped_collection.md) runs the statement once, and finds a slice of evictions by one search. Evicting 280,000 now takes as long as inserting them did: 21 s against 20 s, on a busy machine.

**Test.** `a_large_insert_ends_beside_small_ones_that_would_take_its_room` in `crates/shard/tests/shard/capped.rs` counts steps; the script times it.
