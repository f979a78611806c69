# A group with full disks could not be removed, nor freed by a drop

*2027-01-05 · sharding · fixed*

**How it showed.** It was a suspicion, and has no script. On real file systems just under their reserve, `removeShard` moved everything off the group, and then waited for ever "for its last transactions
and cursors". And dropping a collection of 100 MB freed no byte, so writes were still refused.

**The cause.** A group closed only once it had swept its orphans, and full disks are not swept. A drop is one range tombstone: nothing flushed it, and RocksDB compacts by size, of which it has none.

**The fix.** A group whose disks are full closes unswept (`shard/src/moves/closing.rs`). It owns no key, so the orphans stay hidden. A member whose disk is full flushes a drop at once (`replica/src/apply.rs`), and
any file with a range tombstone is compacted, down to the last level (`rocks/src/dropped_ranges.cc`). In the same trials the removal took four seconds, with 60 MiB free, and writes resumed within five of the drop.

**Test.** `a_group_whose_disks_are_full_can_be_removed_unswept`, `a_drop_is_flushed_at_once_where_the_disk_is_full` and `a_range_that_is_dropped_gives_its_space_back_with_no_further_writes`.

**The cost.** A flush that holds a drop, or the end of a move, is compacted sooner than it would have been. That was not measured.

**What stays.** Deletions and sweeps are still refused on a full disk, on purpose. Each adds a row to the log and to the store, and frees nothing until the horizon has passed and a compaction has come by. They would only use up the
room that open transactions and reads depend on. Likewise a [blob file](../../decisions/blob-files.md) that a dropped collection shares with a live one goes only in its turn, since copying its live part takes room first. Where two collections of 2 KB
documents had been written in step, a drop freed some members' disks and not others'.

## Independent check

By reading. A group that closes unswept still waits for inbound moves, and for readers of what it gave away, so only orphans are left. Nothing was found. Whether a drop's compaction always fits in the reserve was not tried.
