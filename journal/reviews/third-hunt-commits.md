# A third hunt: locks, shared increments and commits in turns

*2027-01-05 · testing · record*

It found no lost data and no wrong answer. It found that the right of way was [held behind a prepared transaction](../bugs/transactions/bug-right_of_way_waits_for_idle_transactions.md) and
[passed by any transaction that began with an insert](../bugs/transactions/bug-overtaken_write_gets_a_conflict.md), that [prepared increments kept no room](../bugs/storage/bug-commits_overrun_the_disk_reserve.md), two faults in
[a rename's wait](../bugs/sharding/bug-renames_starve_a_drain.md), and [a handover that was outrun for ever](../bugs/sharding/bug-moves_give_way_for_ever.md).

`crates/shard/tests/shard/histories.rs` interleaves commits in turns, commits that go round increments, equal commit times, an index build and failovers, and checks each read against the commits' times.
6,000 seeds passed, with 10,153 paused commits and 1,612 that went round; CI runs 300. A successor that forgets what was passed over fails seed 4, and a pool that keeps a stale document fails seed 2,484.

On real processes, four sorted writes ran for 100 s against overlapping long transactions, while 7 primaries were killed. All 65 ended, within 5.8 s, every count was exact, and a bystander waited 0.4 s at most.

An independent check staged what the table below had only read. For five minutes, real processes committed transactions of 1,200 documents, with a unique and a global index, beside small ones that shared two counters,
while commits were held at each stage. There were 137 moves, 55 drops of a collection or rebuilds of an index, and 62 primaries killed. In the longer of two runs, primaries counted over 400 pauses of a commit and 300 commits that went round.
Each of 449 backups and 405 snapshots held every transaction whole and every acknowledged large one. The snapshots agreed with both indexes, and the last counts were exact.

These suspicions were dismissed, by reading unless a line says otherwise.

| Suspicion | Why not |
|---|---|
| Contended statements of 9 MiB never end; one run had taken 78 s | Not reproduced. Sixteen clients and the whole cluster on two busy cores ended within 10 s, after five tries at most. |
| The test of claims and statuses on nearly full disks passes without its fix | It was run without, and fails. Their refusal in the last 32 MiB stands: each needs a durable row. |
| The right of way waits for the election of the group that keeps its receipt | That group is one of those that it searches, which are watched. Staged. |
| A successor applies an increment twice, or takes back a lock that was let go | Each turn and each unlocking logs its reach, and what it passed over, in the entry of its versions. |
| A range moves, or is swept, under a commit that has gone round | Its other documents are versions by then and its session is sent again. The rest are still locked, which stops the handover. |
| An index misses a half-written commit | The build waits for every edit and increment that was prepared before the index was defined. |
| A unique key is seen twice, or taken, between turns | Unique locks go only after the last edit. |
| A shared increment changes a key of a global index | That is a local index too, and no increment of an indexed field is shared. |
| A drop, or a backup of the time before it, misses a commit in turns | Its versions are still added while the documents linger, and the backup's read waits as any other. |
| A search rules out a document by a field that an increment changes | Any field that a pending increment sets is unknown, as is the whole document for `$$ROOT`, `$getField` and `$jsonSchema`. |
| A tally shows part of a commit that has gone round | It waits for each collection in which that has increments left. In the others it is whole. |
| A transaction that was crowded out of memory commits without its writes | It is aborted as a wounded one is, and keeps its lease. |
| A sorted write or an upsert rests on a search that its snapshot has left | It searches again at the new snapshot, under its locks, before its result or its error counts. |
| A step that no longer gives way to the log lets a move or a build skip something | It changes only when a step is taken. Each logs its position as before. |
