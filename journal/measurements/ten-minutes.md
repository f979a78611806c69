# Ten minutes on data far larger than the cache

*2027-01-04 · storage · record*

Five groups and the load generator share one 8-core virtual machine and its one disk, which carried 19,200 writes/s flat
out. With `cache_mib=64`, each member starts with four times its cache and ends with eighteen times.

    benchmarks/storage.py target/release/waybill --set cache_mib=64 --set log_retention_mib=128 \
        -- --docs 400000 --rate 11503 --seconds 600

Each column is one run, and every audit was clean. The later builds also have a few changes to the request path.

| At 60% of flat out | Before | After | With smaller levels (rejected) |
|---|---|---|---|
| Move p50, p99, p99.9, ms | 7.7, 61, 230 | 7.2, 29, 58 | 7.2, 30, 135 |
| p99 of the worst second | 866 | 114 | 700 |
| p99 of the median second, first and last minute | 16, 24 | 19, 23 | 15, 23 |
| Writes per server CPU-second | 2,205 | 2,303 | 2,331 |
| µs a write, first and last minute | not sampled | 415, 439 | 411, 438 |
| All fifteen stores at the end, GiB | 17.5 | 16.9 | 17.0 |

Most of the gain is from [blob files](../decisions/blob-files.md). After them:

- **CPU for a write**, in µs: primaries 195, routers 83, log threads 64, backups 56, compactions 26, flushes 9.
- **Write amplification is about 4.** A write brings 2.0 KB of new documents, counting three copies, and causes 3.4 KB of
  log, 2.2 KB of flushes and 2.5 KB of compactions. The disk also rounds each log sync up to whole blocks.
- **Space amplification is about 1.03**, with indexes, five minutes of history and compression counted.
- **Memory is flat.** The largest node ended each minute between 176 and 195 MiB, and peaked at 208.

**The target is not fully met.** At this load the p99.9 is still twice the p99, the last minute costs 6% more CPU than the
first, and on a machine this full that turns into a p50 of 8.6 ms against 6.2. We did not find the cause of the 700 ms
second, so a run like it may happen with the kept settings too. At 6,000 writes/s, on another machine, 400 s were level: a
p99 of 9.6 ms and a p99.9 of 16, at 716 µs a write in the first minute and 710 in the last. Ten minutes there with the
smaller levels gave 11 and 21, and rose from 697 to 743 µs.

**Cold reads.** These machines have 32 GB, so the kernel's page cache held what ours did not. Emptying it every 5 s, at
6,000 writes/s on 1.2 million documents, took the move p99 from 8.3 and 7.5 ms to 12.8 and 15.0, and the p99.9 from 15 and
12 to 31 and 96. A read from disk then blocked the node's one thread, which has [since been mended](../decisions/reads-from-disk.md).

## On 32 cores

Later, on quiet 32-core virtual machines: 1.7 million documents and `cache_mib=256`, one run on each of two machines.
[docs/performance.md](earlier-builds.md#reproducing-it) has the commands. Latencies are of moves, in ms.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | All |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 20,000 writes/s, `520dcf3`: p99 | 73 | 34 | 32 | 40 | 31 | 34 | 40 | 39 | 39 | 47 | 41 |
| p99.9 | 153 | 56 | 48 | 65 | 48 | 54 | 70 | 63 | 64 | 82 | 84 |
| µs a write | 589 | 589 | 587 | 579 | 584 | 578 | 576 | 559 | 563 | 584 | 579 |
| 14,000 writes/s, `15a714c`: p99 | 22 | 17 | 24 | 17 | 11 | 66 | 47 | 66 | 78 | 57 | 51 |
| p99.9 | 98 | 45 | 50 | 35 | 18 | 115 | 77 | 114 | 188 | 105 | 103 |
| µs a write | 706 | 714 | 736 | 702 | 686 | 736 | 736 | 735 | 736 | 727 | 722 |

**Both miss the p99 of 25 ms**, though 22,000 a second on data that fits the cache has 10 or 11. CPU and memory are level.

**Flushes and compactions show, but are not most of it.** We sorted the first run's seconds into fifths by the CPU that they
took. In the fifth with next to none, 4.7% of moves were over 25 ms and the median second had a p99 of 27; in the busiest,
7.4% and 32. Their worst seconds had 83 and 181. Each primary, with its store's thread, took a whole core, so we suspect that
reading past the cache fills its one event loop. We did not profile it. This run sampled `/proc` four times a second, which
may have cost it something; the script now does so once.

**We guessed that a lower rate would hold, and it did not.** The second run stepped up in its sixth minute, which is when
history first expires. But the first run has no such step, so it may as well be the machine. A mistake in the script, since
mended, lost that run's fifths. Repeating it with a longer `history_s` would tell the two apart.

## Is it history expiring?

**We could not make expiry cause a step.** Two 8-core machines ran six minutes at 8,000 writes a second, with 400,000
documents and `cache_mib=64`. On one, history expired from the second minute, and on the other never.

| Move p99 in each minute, ms | 1 | 2 | 3 | 4 | 5 | 6 | µs a write in compactions |
|---|---|---|---|---|---|---|---|
| `history_s=100` | 25 | 23 | 19 | 17 | 16 | 19 | 28 |
| `history_s=3000` | 17 | 13 | 12 | 11 | 12 | 13 | 22 |

Then the run at 20,000 on 32 cores again, at `a80851e`, with the time that the host stole from the machine:

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | All |
|---|---|---|---|---|---|---|---|---|---|---|---|
| p50 | 7.8 | 8.1 | 9.1 | 10.5 | 10.8 | 13.6 | 12.6 | 12.2 | 11.9 | 11.8 | 10.6 |
| p99 | 58 | 19 | 22 | 33 | 47 | 50 | 46 | 39 | 40 | 43 | 42 |
| µs a write | 542 | 555 | 552 | 565 | 574 | 607 | 608 | 606 | 615 | 605 | 583 |
| Stolen, % | 0 | 0 | 0 | 0 | 0 | 4 | 2 | 2 | 1 | 0 | |

The tail had risen by the fourth minute, before anything expired, and a write to the disk took 0.13 to 0.17 ms throughout.
The sixth minute does cost 6% more CPU, and stays so; but that is also when the host began to steal. So expiry may cost a
few percent, and is not why the p99 misses. **It still misses, and we have not found why it climbs.** The five primaries take
five cores between them, with their stores' threads, so a small rise in the cost of a write may be enough. [It was](long-runs.md).

## Smaller things

Three alternate runs each, of 12 to 60 s. CPU is in µs for a write, over all the members of that kind.

| Idea | Result | |
|---|---|---|
| Backups apply every 25 ms, and write only the last state of each record | backups 93, 90, 94 to 81, 79, 81 | kept |
| 56 MiB of the 64 for latest documents, not 32 | primaries 220, 213, 229 to 205, 209, 220 | kept, as three quarters |
| LZ4 for blobs and every level | 8% less space on random text; flushes 5, 6, 7 to 8, 10, 13 | kept |
| Members' write buffers differ in size, so that they flush apart | not measured on its own | kept |
| The log is written in small pieces, so that Linux caches it in small ones | a sync, alone in a loop: 50, 45, 43 to 40, 39, 44 | kept |
| `O_DIRECT` for the log | 36, 38, 38 in that loop; too little for the padding it needs | not built |
| Write buffers of 4, 16 and 64 MiB | backups 77, 83, 90; compactions 26, 7, and none yet | unchanged |
| An insert hint for each session's row | backups 78, 80, 81 | no gain |
| HyperClock cache, with 4 KiB blocks | primaries 217, 218, 223 | no gain |
| Compactions' reads held to 16 MiB/s, at normal priority | p99.9 of 39, 61, 128 ms against 60, 55, 52 | no gain |
| All background writes held to 40 MiB/s | p99.9 of 86, 87, 74 ms, and loading took twice as long | worse |
| Every table's first level as small as a write buffer | compactions 28, 27, 25 against 28, 28, 29 | no gain |

We had expected pacing the compactions to be the cure. Writing less was. Other kinds of memtable were not tried: the hashed
ones cannot scan cheaply, and the vector sorts itself for every read. RocksDB's `new` already goes to mimalloc, and what is
left for the C library's `malloc` was under 0.1% of a primary's time.
