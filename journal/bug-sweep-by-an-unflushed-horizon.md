# A compaction swept by a horizon that a crash could take back

**How it showed.** It was [a suspicion](third-hunt-storage.md), and was then staged on a real store. A compaction drops old versions and dead index entries, the member crashes before its next flush,
and the store comes back with the earlier horizon and without those rows. The log normally puts that right. If it is lost too and an operator vouches for the disk, the group accepts snapshots between the two
horizons, and they lack documents that nobody gave up. The vouching and that read were followed in the code and not staged: nothing holds a real node's compaction at the right moment.

**Cause.** Compactions took the horizon as soon as its row was written, which is only to memory. What they drop is gone at once.

**Fix.** They go by the row that has been flushed, which the store's upkeep thread reads every two seconds. So a store, and any checkpoint of it, has all that its own horizon needs, whatever becomes of the log.

**Test.** `a_crash_leaves_every_row_that_the_horizon_which_it_leaves_still_needs`, in `rocks/src/writer.rs`. Without the fix both rows are gone and the horizon is too.

**Cost.** A compaction usually follows a flush at once, and so goes by the horizon of the flush before. Old versions stay longer by that interval and up to two seconds: in a quiet group, five minutes more.
In one run of 50 s that replaced 7 MB a second, with 5 s of history and two kills, a store averaged 75 MiB where it had averaged 69. All 93 snapshots that were read again by an index were the same.
Nobody has tried to break this fix.
