# A compaction swept by a horizon that a crash could take back

*2027-01-05 · storage · fixed*

**How it showed.** It was [a suspicion](../../reviews/third-hunt-storage.md), and was then staged on a real store. A compaction drops old versions and dead index entries, the member crashes before its next flush,
and the store comes back with the earlier horizon and without those rows. The log normally puts that right. If it is lost too and an operator vouches for the disk, the group accepts snapshots between the two
horizons, and they lack documents that nobody gave up. The vouching and that read were followed in the code and not staged: nothing holds a real node's compaction at the right moment.

**Cause.** Compactions took the horizon as soon as its row was written, which is only to memory. What they drop is gone at once.

**Fix.** They go by the row that has been flushed, which the store's upkeep thread reads every two seconds. So a store, and any checkpoint of it, has all that its own horizon needs, whatever becomes of the log.

**Test.** `a_crash_leaves_every_row_that_the_horizon_which_it_leaves_still_needs`, in `rocks/src/writer.rs`. Without the fix both rows are gone and the horizon is too.

**Cost.** A compaction usually follows a flush at once, and so goes by the horizon of the flush before. Old versions stay longer by that interval and up to two seconds: in a quiet group, five minutes more.
In one run of 50 s that replaced 7 MB a second, with 5 s of history and two kills, a store averaged 75 MiB where it had averaged 69. All 93 snapshots that were read again by an index were the same.

## Independent check

**Nothing broke it.** The test fails if the unflushed row is read. Staged on real stores:

- A store with a high flushed horizon was wiped, or had a copy with a lower one installed, and was then compacted. It swept by the new store's horizon alone. A restart has a test already.
- With only the upkeep thread to read the horizon, a compaction kept the old version five seconds after the row was written, and dropped it five seconds after the flush. No standing test covers that thread's part.

Read, and not staged:

- A primary only raises the horizon, and a store that goes back is opened afresh, so keeping the highest is safe.
- An idle member flushes within five minutes of its last write. It compacts nothing after that, so what its last compaction kept stays until there are more writes. That was so before, with one interval's versions fewer.
- With less than half of its reserve free, a member makes no timed flush, and so its horizon may stand still. That can only keep rows longer. A drop asks for its own flush, and frees its range without the sweeper.

No full disk was staged, and no load.
