# Whole documents against deltas

*2027-01-04 · storage · current*

**Problem.** Deltas were chosen on arithmetic ([versions-and-indexes.md](versions-and-indexes.md)). They cost a
comparison on the primary and a rebuild on every cold read, so they might have lost.

Both were run alternately, three times each, with [benchmarks/storage.py](../../benchmarks/storage.py) on 8-core virtual
machines. The main job ran for 30 s at 9,000 writes/s on 400,000 documents, four times `cache_mib=64`. `hot` ran flat out
for 8 s. Bytes are for each write, over all three members, with values inline.

| Main job | Writes per CPU-second | Move p99, ms | Log | Flushes | Compactions |
|---|---|---|---|---|---|
| whole | 1,680; 1,681; 1,730 | 138; 585; 402 | 12.5 KB | 9.6 to 10.2 KB | 26 to 31 KB |
| up to 4 deltas | 1,762; 1,753; 1,784 | 54; 44; 112 | 3.6 KB | 2.6 to 3.3 KB | 12 to 14 KB |
| up to 16 deltas | 1,745; 1,778; 1,768 | 137; 46; 39 | 3.4 KB | 2.3 to 2.4 KB | 8 to 13 KB |

| `hot` | Moves per CPU-second | Move p99, ms | Log |
|---|---|---|---|
| whole | 2,337; 1,924; 1,823 | 24; 28; 28 | 36 KB |
| up to 16 deltas | 2,622; 2,616; 2,049 | 20; 20; 25 | 13 to 14 KB |

**Deltas stay.** They save only 4% of the CPU on the main job, far less than we had guessed: copying 3 KB is cheap
beside a wake-up. What they save is the disk, by a factor of three to four, and with it the tail. Whole versions are
commit `5798de3`, undone by `72f6186`. They were not measured again with blob files, which would cut their compactions
but not their log or their flushes.

## How long a chain

With blob files:

| Deltas between whole versions | `hot`, moves per CPU-second | `hot`, log | Main job, writes per CPU-second |
|---|---|---|---|
| 4 | 2,508; 2,489; 2,578 | 16.6 to 16.9 KB | |
| 16 | 2,449; 2,497; 2,621 | 12.7 to 13.3 KB | 1,969; 1,855; 1,855 |
| 64 | 2,644; 2,550; 2,356 | 11.9 to 12.4 KB | 1,857; 1,862; 1,905 |

The CPU cannot tell them apart. Sixteen has most of the saving in bytes, and 64 would make the worst cold read four times
as long for another 6%. It stays at 16.
