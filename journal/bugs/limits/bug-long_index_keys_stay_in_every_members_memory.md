# Long index keys stayed in every member's memory

*2027-01-05 · limits · fixed*

**How it showed.** 360 upserts of 300 bytes, each of which computed an indexed string of 1 MB, cost each member of the group as many megabytes,
outside `cache_mib` and across restarts.

**Cause.** Keys were stored whole, however long. RocksDB's index of a file repeats long keys that differ only at their ends, its top level was
pinned in memory, and a file ends by its *compressed* size.

**Fix.** No limit was set, so MongoDB's documents still import and every backup restores.

- An index stores a key of over 8 KiB as its first 8 KiB and its SHA-256 (`document/src/index/long.rs`). So does the listing by shard key; no range's
  bound is that long, so moves see no difference. An equality seeks the hash, a range is widened, and the filter is applied as ever. `min` and `max`
  are tested against the whole key. Such keys lie in no useful order, so the index is marked as an array would mark it.
- An `_id` may still have 64 KiB. So a compaction ends a file once its top-level index would reach 16 MiB (`rocks/src/long_keys.cc`), and no
  index is pinned: each is in the block cache like any block.

**Test.** `long_keys_are_stored_short_and_are_still_found_sorted_confined_and_unique` (shard), `long_keys_stay_out_of_memory_and_are_spread_over_files`
(rocks), and `test_long_shard_keys_and_their_twins_move_with_their_ranges` in `tests/test_shard_keys.py`.

**Cost.** An index that has ever held a key of over 8 KiB provides no sort, and `explain` calls it multikey. Each seek looks its file's
index up in the cache; not measured. Stored index entries have changed their meaning, which is a change of format.
RocksDB still holds each file's first and last key, which comes to under 1% of the longest `_id`s' size.

What `_id`s of 60 KB cost while they are *being written* was [a bug of its own](bug-long_ids_swell_a_members_memory.md).

## Independent check

**Found.** The hash was xxh3, in which anyone can make two keys collide by exchanging two bytes. A unique index then refused the second as a duplicate,
and two twins' shard keys were listed as one. It is now SHA-256, which makes a stored key 16 bytes longer, and is slower; not measured.
The test is `keys_that_were_made_to_collide_in_a_fast_hash_are_stored_apart`.

**Held.** On four groups, 1,890 random rounds gave what a collection with no index gave. Keys were strings, binaries, documents and arrays on both
sides of 8 KiB, in compound, descending, hashed and global indexes and in the shard key. There were hints, `min` and `max`, sorts with limits, counts, `distinct`,
transactions and moves. A bound of 2 KiB cannot encode to 8.
