# Rot could gather unseen in a quiet group's logs

*2027-01-05 · storage · fixed*

**How it showed.** It was a suspicion, and has no script. A test staged it: two members acknowledge a write, the group goes quiet, and later loses power. The last frame of both logs
has rotted, each takes that for a torn write, and the group goes on without the write, and without a word.

**The cause.** A store was flushed only when its buffer or the log had grown. So in a quiet group the log could be the only durable copy for months, and nothing read it between starts.
One bad last frame was always safe: the mark, or else the peers' answers, expose it. Two count as two lost disks, but nothing bounded the time in which they could both arise.

**The fix** is in `crates/replica/src/rot.rs`. A store that is behind is flushed every five minutes, and a start carries on from the store if the log ends before it. And once a day each member starts
a new segment and reads back all the others, a slice at each tick (`storage/src/log/scrub.rs`). A damaged one is dropped once the store holds its entries durably, as when a read for a backup meets it.

**Test.** The three in `group/rot.rs`. Without the fix, the first loses a write.

**What cannot be done.** If power fails within those minutes, and the last frame then rots on *both* disks that held it, the write is lost unnoticed. The bytes are exactly those that a write torn on both would leave,
which is ordinary after a power loss and must not stop the group. Only a second sync before each acknowledgement could tell them apart, and not if the same sector held both. It remains a case of
[two lost disks](../../../docs/reference/guarantees.md#the-fault-model).

**The cost.** At most one more flush in five minutes; none while under half the reserve is free. A daily read of the log on the node's thread, 256 KiB or one frame at a time. Neither was measured.

## Independent check

The scrub was read for segments that are dropped, reused or rolled back under it, for a frame in flight, and for damage to entries that are not yet applied. It drops nothing that the store lacks. But it read through the
kernel's cache, where a quiet log can stay for ever, and so would not have seen the disk at all. It now has each file dropped from the cache first (`a_scrub_reads_the_disk_and_not_the_kernels_cache`). The *store's* scrub still reads
whatever the kernel has cached; that was left, since emptying the cache daily would slow every read.
