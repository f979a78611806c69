# A store that does not age: folding, pinning and slowing by degrees

*2027-01-08 · storage · current*

**Problem.** [Loads got dearer by the minute](../measurements/long-runs.md). Nothing ever removed an idle document's deltas, so the key tree grew with every update, to an estimated 5 to 7 GB for 50 GB of documents.

## Folding

| Option | Verdict |
|---|---|
| The primary writes a document whole after two cold deltas | An earlier prototype saved 6% of a load, for 59% more log. |
| Fold in the compaction filter | Not built. It sees a document's rows newest first, cannot look ahead, and cannot change a key. |
| Each member stores idle documents whole again | Our first plan, and not built alone. Each costs a random read and 3.3 KB, and leaves as much garbage, which takes [four times its size in moves](getting-space-back.md) to collect. |
| Merge the deltas into one, under the newest one's key | Not built. If the overlay still had the old row, a primary would apply it with those beneath it gone. |
| **Merge them into a row of a new kind** | Chosen (`storage/src/fold.rs`). It touches only keys. A document is stored whole once its merged delta is an eighth of it. |

Each member folds by itself, and only documents whose latest version is beneath its flushed horizon. A pass over the keys begins when the new deltas are a quarter of the rows, and takes at most a quarter of a processor.

Two races were found by reading. A fold could bring back a document that was removed after it was found, so it takes turns with the log's writer and looks again. And a scan that reopens the store in the
middle of a chain could miss the merged row, so it loads that version again. Both have tests.

The simulator folds at every compaction. It compares members with each document made whole at the horizon, since they now fold at different times.

## Pinning

Indexes and filters were in the block cache already, but each file cost a read up to four lookups there. Pinning had been rejected because memory would grow with the data, and
[with long keys](../bugs/limits/bug-long_index_keys_stay_in_every_members_memory.md). Now they are pinned *inside* the cache, and only while all of them together fit half of it (`rocks/src/pinning.rs`).
The choice is reviewed every two seconds, and RocksDB applies it to files that it opens later. So after a restart a file is unpinned until it is rewritten.

## What each gained

`aged_store 3000000`, an example of `rocks`: the keys of 10 GB, five deltas each, and a 51 MiB block cache. It is a test build on a crowded machine with its files in memory, so compare only between rows.

| | Keys, MiB | Deltas a load | CPU of a load, µs, three runs |
|---|--:|--:|--:|
| Pinned | 983 | 5.0 | 39, 40, 38 |
| Folded | 590 | 0.98 | 39, 37, 35 |
| Both | 590 | 0.98 | 30, 26, 30 |

So each saves about a quarter of a load, given the other. The pass and its compactions took 61 s of CPU, or 4 µs for each delta. At 50 GB the keys would be 2.9 GiB in place of 4.8, which is an extrapolation.
We had hoped for less than that. Every document keeps one delta, and those that it replaces stay until a compaction reaches them.

## Slowing writes

RocksDB does nothing until level 0 has 64 files, each of which every index scan consults, and then cuts the rate at a stroke. Now the writer is held to 256 MiB a second at 16 files, and half as much for every ten more
(`rocks/src/backpressure.rs`). The overlay then grows, and the primary sheds writes as it does for a slow backup. A test checks the curve. No load was measured under it.

## Space

Removing a deleted document's versions read its blob, on the thread that applies the log. After a move that was a random read for every document. It now reads keys alone.
Key files are sent down after an hour in place of 30 days, so [a few large deletions](getting-space-back.md) are noticed too. Neither was measured.

## Ten minutes

One run on a crowded machine, before these changes, was behind from its first minute at 3,000 writes a second, with no wrong answer.
In [one since, at 8,000](../measurements/ten-minutes-and-bursts-on-one-group.md), the deciding thread was no busier in the last minute than in the first. It fell behind once, for 40 s, while the host was crowded. No run has lasted an hour.
