# A removal leaves a long past alone

*2027-01-10 · storage · current*

**How we knew.** One `_id` was inserted and deleted 20,000 times. When that history expired, [the group had no primary for a minute](../bugs/storage/bug-reused_id_freezes_its_group_once_history_expires.md).
`perf` and `gdb` found every member's writer in `DBIter::FindNextUserEntryInternal`, called from `translate`. Each removal stepped over the tombstones of all the removals before it.

Tombstones cost more than the next removal. A read of the absent document steps over them all, and so does each scan that passes the document once it is back.
And one removal of a counter with a million versions is a batch of a million rows.

| Option | Verdict |
|---|---|
| A mutation that names the oldest version too | Not built. It needs a gate, the primary would have to find the previous deletion, and the tombstones stay. |
| The writer remembers how far it has removed each document | Our first plan, and not built. It is linear, but reads still step over every tombstone. |
| A range tombstone | Not built. Within a memtable RocksDB steps over the covered rows one at a time, and a lock would nest thousands of such ranges. |
| Runs of dead keys that begin inside a document | Not built. A run that *ended* inside one would show a scan an old version as the latest. |
| Give up after 128 steps, and store the deletion again so that a compaction carries it down | Built, as "rocks: bound a removal, and sink the deletion of a long past". The script passed. But the property test showed 350 rows left even after a manual compaction, in files of the last level that it passed by. |
| **Give up after 128 steps, and clear the past in the background** | Chosen. |

**How it works.** No row or message is new, so 0.4.0 reads the store and either build applies the other's log.

- The primary logs one removal for all of a document's deletions in a turn, and none once the collection's rows have gone.
- A store that gives up keeps the deletion, which hides the rest (`rocks/src/removal.rs`). A read stops at it, and a scan seeks past the document after 16 rows.
- If that deletion is still the latest version, the store's upkeep deletes the rows beneath it, 2,048 at a time (`rocks/src/clearing.rs`). Otherwise compactions sweep them, as for any live document. They now also drop a deletion that a later version hides.
- A past of over 16,384 rows is flushed before that and after, so that a compaction drops its tombstones at once. With only the second flush, scans of a young store still met 140,000 of them: RocksDB moves a file that overlaps none, without rewriting it.
- A pass of [folding](folding.md) removes the deletion in the end, and finds any that a restart has forgotten.

## What else grows with a key's past

[benchmarks/reused_keys.py](../../benchmarks/reused_keys.py) has thirteen workloads: locks, a counter, a queue, index values that come and go, many `_id`s through one unique value, expiry, a capped collection and global indexes.
It times a query, both scans, a write and a transaction in each, after 10,000 and 100,000 rounds: at once, after history has expired, and on a new primary.

This is one run of a development build on a crowded machine, with its files in memory and before the clearing was built. Cells are ms, after 10,000 rounds and after 100,000.

| | At once | History expired | New primary |
|---|---|---|---|
| Lock: an insert and a delete, median | 2.6, 3.0 | 3.5, 3.4 | 2.7, 2.8 |
| Lock: a scan, median | 0.7, 0.7 | 0.8, 0.6 | 0.7, 0.6 |
| Counter: a write, median | 1.5, 1.6 | 1.4, 1.4 | 1.6, 1.7 |
| Queue: three writes, median | 4.8, 5.0 | 4.9, 4.2 | 4.8, 5.3 |
| Queue: the first query | 1.5, 0.7 | 0.9, 0.6 | 6.4, 58 |
| Queue: the first scan | 19, 152 | 1.0, 0.9 | 1.0, 0.9 |
| Capped: the first scan backwards by `_id` | 166, 1,839 | 0.8, 0.9 | under 8 |

With the clearing, a counter of a million versions was deleted beside a live one, and a collection of 300,000 deleted documents was dropped. While all that expired, the worst write to another collection took 13 ms.

No median grew with the past, in any workload. **What still grows is the first walk of a run of dead keys on each primary**, which [then leaps over it](queues.md). That takes 0.5 to 1.5 µs for each dead key, and 18 µs for a document backwards.
By reading, a transaction whose snapshot is older than a run must walk it each time, and the check of a unique key does so without a break.
