# Moves and resyncs that give way to commits

*2027-01-10 · sharding · current*

**Problem.** With data beyond memory, a range moved at 22 MB a second and made a transaction's p99 thirteen times as long. A resync kept to 64 MiB a second whatever the disk could do.
The log was kept for 11 minutes of a member's absence, and for 3 on a hub. The targets were 100 and 250 MB a second, each with a p99 within twice the usual, and an hour.

## What was built

- **A worker reads each batch of a move** (`shard/src/data/range_read.rs`), and all that it lacks is fetched from the disk together. It replaces the donor's [slices](copying-ranges.md).
  Those were eight documents, with a pause of 1 ms after each miss, which is 26 MB a second at most. So the disk had not been the limit.
- **The primary times its commits** (`replica/src/strain.rs`). At each heartbeat it says whether their mean was over 1.5 times the usual, plus 0.5 ms. A copy then slows by 30%, and otherwise quickens by 25% of what it reached.
  It never slows beyond 32 MiB a second for moves, or 64 for a resync, since both must end. The settings are now the top pace.
- **The log is extended** for an hour of a member's absence, by up to 31 GiB and half of the free space. Once it no longer reaches that member, the extension goes.

A worker reads the latest versions while writes go on. That needs no change to the protocol: a move already notes every change to its range, and sends those documents again.
A batch is dropped if any change has been sent since its read began.

## Results

One virtual machine with 32 cores and one disk, `make quick` builds, old and new alternately. Each group of two had 0.9 GB, and each of its nodes 500 MiB with its page cache. The new group and the emptied member had no such limit. No answer was wrong.

    python -m benchmarks.moves BINARY resync grow --groups 2 --calm 6 --memory-mib 500 --set cache_mib=64 -- --docs 600000 --rate 2334

| | b746c952 | New | Target |
|---|--:|--:|--:|
| Resync, MiB a second, from the member's start | 56, 56, 56 | 209, 191, 192 | 250 MB: missed |
| A transaction's p99 in the median second, over the calm one | 1.1, 1.0, 1.1 | 1.3, 1.3, 1.5 | 2: met |
| Filling a third group, MiB a second | 28, 27, 27 | 38, 41, 35 | 100 MB: missed |
| The p99 then, over the calm one | 6.2, 5.0, 7.8 | 2.8, 2.6, 2.3 | 2: missed |
| The median transaction then, in ms, against 10 or 11 | 44, 44, 47 | 20, 22, 21 | |

The resync lasted under 5 s, of which the first is spent on the checkpoint and on gathering pace. We did not measure a larger store, or a member that catches up from an extended log.

**The worker and the pace were not measured apart on a quiet machine.** On eight crowded cores, the worker with a fixed pace of 128 moved 31 and 49 MiB a second from memory, and the p99 was five to seven times the calm one.
With less memory than data it was 21, and fifteen times. That is why the pace yields.

## What stands in the way

**The recipient.** In a profile of that crowded run its deciding thread was 78% busy at 49 MiB a second, and the donor's 56% with its live traffic. The profile was flat.
Each arriving document is checked, indexed, staged and logged as an insert would be. So a move stays near its assured pace, and its bytes share log entries with live writes.
To reach 100 MB a second, the recipient must work out index entries on its workers, or be sent files that pass by the log.

## What was not built

- **Reading in the disk's order.** Bodies lie in the order of their flushes, and a range is a share of them taken at random. On sixty groups a move is a fifty-ninth of a group or less, so neighbours on the disk are seldom in one range.
  Only the first split of one group into two would gain. That is reasoned, and not measured.
- **Pacing a resync by its own round trips,** which needs no new message. The copying member's syncs are in those, and a primary that is short of a processor is not.
- **Skipping an extended log at a start.** A member reads its whole log when it starts, so one that restarts while another is away takes longer. We left recovery as it is.
