# Long `_id`s swelled a member's memory

*2027-01-05 · limits · fixed*

**How it showed.** With `cache_mib=128`, inserting 8,000 `_id`s of 60 KB took each member to over 1.1 GiB.

**Cause.** Such a key filled a block alone, and a partition of the index too, so a file's top-level index held every key. A compaction holds that of each
level-0 file that it reads, and the files that are flushed, or merged within level 0, [cannot be cut](bug-long_index_keys_stay_in_every_members_memory.md).

**Fix.** The index needs only what two neighbouring blocks' keys have in common. A block now goes on until it has 64 times that many bytes of rows
(`rocks/src/long_keys.cc`), so any file's index is about a 64th of its rows at most, whatever the keys. The same inserts take members to between 230 and 390 MiB, as do
`_id`s that are alike only in pairs, or only in their first halves. As much data under short `_id`s takes them to 240.

**Test.** `a_flushed_files_index_is_a_small_part_of_its_long_keys` (rocks). It also shows that no index is pinned.

**Cost.** Where keys have 64 KiB in common, a block stands for 4 MiB of rows, and takes up to about 1 MiB. Keys with under 64 bytes in common end blocks as before.
Each key is copied once more as a file is written; not measured. Files keep their format.

**Independent check.** Staged, with `cache_mib=128`: 40,000 `_id`s of 3 KB, and 1,200 that are documents with 60,000 zero bytes.
Members reached 245 and 531 MiB. After a failover each was read backwards in order, and 100 of each were found by `_id`. One of
250 KB is refused.
