# A third hunt: the store, the log and old versions

*2027-01-05 · testing · record*

Read: `rocks` with its C++, but for the prefetcher; the log's frames, segments, recovery and scrub; resync, donors and retention; and the shard's horizon, versions, dead runs, index builds, sweeps and
dropped collections. It found no lost data and no wrong answer. It found [a member that waited for space for ever](../bugs/storage/bug-failed_install_waits_for_space_for_ever.md), behind which lay a gap in its store that only luck kept out of reach.

Two workloads ran on real processes, with that fix. Neither found a fault. They are not in CI.

| Workload | Checked | Size |
|---|---|---|
| Transfers, deletions with reinserts and changes of shard key, in three groups with 5 s of history and 4 MiB buffers, so that compactions sweep deltas, blobs and index entries all the time | Every document once, and the total, in cursors of up to 24 s by five orders, and in restored backups. A snapshot that is read again, by any index, is the same bytes or is refused | 17,000 commits, 41 cursors, 534 repeated snapshots, 10 backups, 200 moves, 19 builds, 15 kills, 11 pauses, 10 resyncs |
| Power cuts, of one member or all three, on ext4 and XFS, aimed at a resync: while it stages, between its renames, and just after | Every acknowledged write, whole transactions and an index, read from that member as primary | 26 cuts, of which one missed its moment; 55,000 writes |

Seven more cursors failed with 175 while an index was being dropped and built, and five snapshots were refused as too old. A disk's own volatile cache is not modelled.

One suspicion was left, and [proved real](../bugs/storage/bug-sweep-by-an-unflushed-horizon.md). These were dismissed, by reading.

| Suspicion | Why not |
|---|---|
| A deleted version that a compaction still sees hides a copy that has moved back | A copy is dated by its recipient's clock, above every earlier version. Only a dropped collection's documents go by range, and its ID is never used again. |
| A global index's entry passes for a dead one | Its value is always empty. |
| A range is deleted in the log, and a rebuild skips rows that the store still shows | Builds, listings and postings all write blindly, after the deletion in the log. |
| A deletion is cleared away, and a pin takes the document for unchanged | A pin counts the horizon as a change. A tenure from before it fails. |
| The horizon passes a read between its pages | Each page and each statement checks it again. |
| Clearing a deletion takes the insert of the same commit | That sorts before the deletion, and only later rows go. |
| A backup reads a dropped collection after a full disk has removed it | The group forgets it in the same step, and the read fails. |
| Rows that were read ahead outlive a write or a new store | They go when each write is reported, and with the database. |
| A reused segment's old frames pass for new ones, or it is reused too soon | Each frame has the next sync's number. A file is reused only after the frame that released it is durable. |
| A frame that was readable and not durable is relied on after a crash | A start writes its last segment again, and syncs it and the directory. |
| A checkpoint holds half of a flush, or loses a blob file to garbage collection | Flushes are atomic across tables, and its files are hard links. |
| A new data directory is lost with the power | Its parents are synced as it is made. |
