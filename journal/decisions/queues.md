# Queues: scans that leap over the dead

*2027-01-04 · storage · current*

**How we knew.** An independent check passed 100,000 documents through a collection that held 100. A scan then took 50 ms,
not 1.3. [An earlier fix](worn-documents.md) had covered dead index entries, and we had not thought of the documents.

A deleted document costs a scan twice over. For five minutes it is a row that snapshots need. Then it is a RocksDB tombstone,
which an iterator steps over unseen, and which stays until a flush and a compaction that a quiet node may never run.

| Option | Judged by reasoning; only the last was built |
|---|---|
| Current versions in one table, and history in another | Each update would write its old version again, which deltas exist to avoid. The current table would still fill with tombstones. |
| An index of live `_id`s | One more row for each insert and delete, and again tombstones. |
| Compact a range when a scan finds it slow | No help within the five minutes, and a queue would keep a compaction running. |
| **The primary remembers runs of dead keys** | No log entries and no change of format. A write pays one lookup in a map that is usually empty. |

**What had to change** in the runs that indexes already had:

- *A scan used to leap once it landed on a dead row.* It never lands on a tombstone. Now a run reaches from one live key to the
  next, and each iterator is bounded by the next run's start. RocksDB's counter of skipped tombstones says which gaps are long.
- *A write cuts a run in two,* and a refilled collection would be left with a seek between each two documents. We thought of
  halving a run's weight at each cut, but an index on `(status, time)` is cut again and again at the edge of its largest run. So a
  piece is probed, for at most 16 steps, by the first scan that meets it, and forgotten if it is short.
- *A busy queue's run takes in each new deletion,* so a snapshot from a moment earlier could not use it, and would walk it all. Such
  a scan crosses that run by a second set, which leaves out the last second's deletions.

**Measured** through pymongo, in ms, as the median of 15, with a development build on a crowded 32-core machine. Each collection holds
100 documents, after 100,000 with random `_id`s. With ascending ones the results after the change are much the same.

| | Never used | Within history: before | after | History expired: before | after |
|---|---|---|---|---|---|
| Scan | 1.1 | 123 | 1.2 | 141 | 1.0 |
| Scan by descending `_id` | 1.6 | 708 | 1.2 | 341 | 1.2 |
| Through an index | 1.1 | 2.6 | 2.0 | 1.0 | 1.1 |
| First by `_id`, with ascending ones | 0.6 | 105 | 0.7 | 27 | 0.5 |
| Scan after each insert and delete | | 134 | 2.1 | 82 | 1.8 |
| Scan in a transaction that began before the last delete | | 121 | 6.9 | 96 | 2.5 |

**What is left.** The first scan on each primary still walks the dead, in 30 to 150 ms here, and so does the first after some 30,000
runs have been noted or cut, when all are forgotten. Rows are walked a page at a time, but one run of tombstones is walked in one go.
A snapshot from before a run died must walk it. A leap reports the whole run's time as its last change, so a transaction that scanned
part of a run may be unable to move its snapshot forward when it could have.
