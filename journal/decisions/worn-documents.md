# A document updated a million times

*2027-01-04 · storage · current*

[benchmarks/worn_document.py](../../benchmarks/worn_document.py) updates an indexed field of one document a million times,
and times reads of it against a new one through pymongo. One run before and one after, on a busy 32-core machine; the
median of 20 reads, in ms.

| | New | Worn, before | Worn, after |
|---|---|---|---|
| by key | 0.2 | 0.20 | 0.18 |
| by key, on a new primary | 0.2 | 0.19 | 0.18 |
| by a scan of the collection | 0.3 to 0.4 | 0.33 | 0.29 |
| through the index | 0.3 to 0.4 | 268 | 0.32 |
| through the index, on a new primary | 0.3 | 212 | 0.28 |
| through the index, after history has expired | 0.4 to 0.6 | 314 | 0.50 |

Versions were never the trouble: a read seeks to the one it wants, and at most 16 deltas follow. **The index was.** Each
update leaves a dead entry, which snapshots need for five minutes. We had expected compaction to clear them after that.
It did not, because the index saw no more writes and so no compaction. An index used as a queue, on a `status`, has the
same shape.

**Options.** Starting a compaction when a scan meets many dead entries cannot help within the five minutes. Moving them
to a table of their own would leave a tombstone in each one's place. Neither was built.

**Chosen: the primary remembers runs of dead entries** (since [widened](queues.md), and now in `shard/src/dead_runs`). A scan that walks 32 or more in a row
notes their range and the time by which all had died. A later scan, at or after that time, seeks past it. Any write to the
index cuts the run that it falls in. It costs no log entries, and at most 1,024 runs are kept.

Swept rows become tombstones, which RocksDB steps over unseen, so a file with a long run of those is now compacted at once.

**What is left.** The first read through the index still walks the run, and so does the first on each new primary: 431 and
402 ms here. It does so a page at a time, so others are not held up. Beside live traffic it is paced like any scan, and by
our arithmetic a million entries then take about two seconds.
