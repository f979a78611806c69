# A third hunt: indexes, twins and moves

*2027-01-05 · testing · record*

It found one way to lose data and three wrong answers, each in what a write finds in a document's place: a transaction [missed its own twin](../bugs/sharding/bug-transaction_misses_its_own_twin.md), in two ways, and
[wrote over what its snapshot showed](../bugs/transactions/bug-transaction_writes_over_what_its_snapshot_shows.md), and an [upsert over an orphan was not posted](../bugs/sharding/bug-upsert_over_an_orphan_is_not_posted.md). All three were found by reading.

Three random workloads ran on real processes, in five groups, with the first fix. Ranges moved, indexes were built and dropped, and a primary was killed every six seconds or so. None found a fault. They are not in CI.

| Workload | Checked | Size |
|---|---|---|
| Twelve indexes: descending, compound, sparse, partial, hashed, multikey and global. Keys from 8,186 to 9,000 bytes, decimals beside their doubles, long shard keys | Each query's documents, order and count against a scan at the same snapshot, in transactions too; each writer's documents against its model; a unique index | 16,000 queries, 2,200 moves, 530 builds, 36 kills |
| Three `_id`s for each writer, under seven shard keys, with twelve kinds of statement in and out of transactions | Every reply, and every duplicate key or its absence, against a model. On a200c8f it fails within 20 s | 133,000 replies, 3,900 moves, 35 kills |
| Transactions that give up to 3,000 twins new shard keys and unique keys, and then update them all | Each snapshot is whole, by every index; no build reports a false duplicate | 183 commits, 186 moves, 130 builds, 18 kills |

These suspicions were dismissed, by reading unless a line says otherwise.

| Suspicion | Why not |
|---|---|
| A hash that starts with 0xFF falls outside a widened range | A range ends at the successor of the first 8 KiB, and not at those with a byte added. |
| A range's bound reaches past the cut of a listed shard key | A bound has 2 KiB of BSON at most, and no key is twice as long as its BSON. |
| An index with long keys gives a sort, or a cursor that began before one goes wrong | The mark is logged before the entry, and a document is offered only under the key that it had at the cursor's time. |
| A global index stores a long key as an ordinary one | It counts as an array does, and its keeper stops answering. |
| A decimal's key has changed, or its arithmetic overflows | Nineteen digits put it within one double, which is then compared exactly. The widest product has 830 of 960 bits. |
| An index's state is lost when its definition is saved again | Only `change_index` alters a state that is held, and it logs the row. |
| A filter that fails to compile is taken for none | A write, a build and a sweep all fail or stop. The planner only leaves that index out. |
| A build passes over arriving copies, which are then owned | A new index calls off every move, and no move begins while the recipient builds. |
| A parcel takes the numbered place that a transaction has chosen | It waits for that place's lock. |
| Between a commit's turns, a move sends the twin that is about to go | Its deletion is noted as a change too, and the handover waits for the locks. |
| A shared increment changes a partial index's entries | None is shared in a collection that has one. |
| A group that closes unswept, on a full disk, is still needed for an old read | It still waits for the readers from before its moves. |
