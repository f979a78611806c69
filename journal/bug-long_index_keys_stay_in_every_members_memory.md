# Long index keys stayed in every member's memory

**How it showed.** 360 upserts of 300 bytes, each of which computed an indexed string of 1 MB, cost each member of the group as many megabytes,
outside `cache_mib` and across restarts.

**Cause.** Keys were stored whole, however long. RocksDB's index of a file repeats long keys that differ only at their ends, its top level was
pinned in memory, and a file ends by its *compressed* size.

**Fix.** No limit was set, so MongoDB's documents still import and every backup restores.

- An index stores a key of over 8 KiB as its first 8 KiB and a 128-bit hash (`document/src/index/long.rs`). So does the listing by shard key; no range's
  bound is that long, so moves see no difference. An equality seeks the hash, a range is widened, and the filter is applied as ever. `min` and `max`
  are tested against the whole key. Such keys lie in no useful order, so the index is marked as an array would mark it.
- An `_id` may still have 64 KiB. So a compaction ends a file once its top-level index would reach 16 MiB (`rocks/src/long_keys.cc`), and no
  index is pinned: each is in the block cache like any block.

**Test.** `long_keys_are_stored_short_and_are_still_found_sorted_confined_and_unique` (shard), `long_keys_stay_out_of_memory_and_are_spread_over_files`
(rocks), and `test_long_shard_keys_and_their_twins_move_with_their_ranges` in `tests/test_shard_keys.py`.

**Cost.** An index that has ever held a key of over 8 KiB provides no sort, and `explain` calls it multikey. Each seek looks its file's
index up in the cache; not measured. Stored index entries have changed their meaning, which is a change of format. Two keys that were made to collide in the hash would
be taken for duplicates. RocksDB still holds each file's first and last key, which comes to under 1% of the longest `_id`s' size.

**Left.** While `_id`s of 60 KB are *being written*, a member still goes well past its size: 12,000 of them took members to between 0.7 and 1.5 GiB with
`cache_mib=128`, and to under 0.25 GiB after a restart. A compaction holds the top-level index of each level-0 file that it reads, and RocksDB does not cut
the files that it merges within level 0. An `_id` cannot be shortened, since documents are kept in its order. [`long_ids_swell_a_members_memory`](../tests/bugs/long_ids_swell_a_members_memory.py) shows it.
