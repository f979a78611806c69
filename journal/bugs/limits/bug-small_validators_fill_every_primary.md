# Small validators filled every primary

*2027-01-05 · limits · fixed*

**How it showed.** 4 KB of patterns compiled to 12 MiB, which each primary kept for each of 160 empty collections.

**Cause.** Every validator was compiled and kept, outside any budget.

**Fix.** They are compiled [at first use](bug-costly_partial_indexes_depose_every_primary.md), into a cache that counts their
patterns.

**Test.** `the_cache_lets_old_filters_go_and_they_are_compiled_again` in `crates/document/src/filter/kept.rs`, and
`filters_are_compiled_one_a_turn_when_they_are_used_and_none_is_skipped` in `crates/shard/tests/shard/definitions.rs`.

**Cost.** Beyond 128 MiB, filters are compiled again as they are used.

## Independent check

A validator that cannot be compiled refused every insert, update and upsert, in a transaction or not, whether strict or moderate, and even if it only warns. Its collection could still be moved
and emptied. By reading, a partial filter that cannot be compiled fails the write, and no plan chooses its index. Eviction was checked by reading only.
