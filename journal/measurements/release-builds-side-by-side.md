# Release builds side by side: the baseline, the last release, today's and MongoDB

*2027-01-09 · performance · record*

Today's server is `e218b7b7`, the last release `f7cc7526`, and the baseline `33904f0`. Each was made by its own `make build`. MongoDB is conda-forge's 8.3.7, with majority writes and a 2 GiB cache for each node.
`python3 -m benchmarks.headline` ran each case on each system in turn, on a new cluster, for 4 s. The whole was done three times, on 32 AMD EPYC cores. Every sharded cluster had two routers.

Each cell has the three runs in order, and none was repeated or left out. **No run had a failure or a wrong answer.** The host took at most 7% of a run's CPU time, and usually 1% or less.

## Through the Go driver

| | Baseline | Last release | Today | MongoDB |
|---|--:|--:|--:|--:|
| **Five groups at 2,000/s.** Median update, ms | 1.66, 1.65, 1.68 | 3.46, 3.57, 3.60 | 1.62, 1.60, 1.62 | |
| Median move | 4.9, 4.9, 5.0 | 9.9, 10.1, 10.2 | 7.0, 7.0, 7.0 | |
| Its p99 | 8.4, 9.0, 8.0 | 14.8, 14.0, 15.0 | 10.8, 10.4, 10.3 | |
| Writes per CPU-second | 686, 690, 675 | 434, 447, 450 | 640, 644, 639 | |
| **Five groups flat out.** Writes/s | 17,361, 18,873, 17,297 | 11,434, 11,922, 12,436 | 16,879, 17,685, 17,382 | 1,856, 1,940, 2,147 |
| Per CPU-second | 1,713, 1,805, 1,697 | 1,396, 1,439, 1,470 | 1,870, 1,938, 1,863 | 77, 80, 86 |
| A move's p99 | 21.6, 20.2, 31.1 | 24.2, 22.0, 21.5 | 24.6, 20.6, 20.4 | 422, 397, 354 |
| **One group or a replica set, 128 clients.** Writes/s | 11,844, 11,979, 12,036 | 8,739, 8,998, 8,792 | 12,323, 13,522, 13,061 | 5,660, 5,909, 5,677 |
| Per CPU-second | 3,408, 3,408, 3,501 | 2,720, 2,919, 2,762 | 3,062, 3,364, 3,209 | 302, 306, 295 |
| **With 512 clients.** Writes/s | | 10,192, 10,901, 11,076 | 20,333, 21,208, 20,766 | 5,749, 5,837, 5,655 |
| Per CPU-second | | 2,691, 2,841, 2,831 | 3,432, 3,680, 3,363 | 293, 295, 287 |
| **`hot`**, moves/s | 7,214, 7,234, 7,057 | 5,167, 5,303, 4,980 | 5,967, 5,558, 5,527 | 47, 49, 47 |
| **`contended`**, moves/s | | 228, 238, 220 | 252, 269, 272 | |
| **Sixty groups at 2,000/s.** Median move, ms | | 47.6, 43.0, 47.9 | 11.3, 11.5, 12.9 | |
| Its p99 | | 65.3, 61.2, 69.6 | 30.3, 63.7, 42.5 | |
| **Sixty groups flat out.** Writes/s | | 3,141, 3,012, 2,924 | 5,467, 6,610, 5,252 | |
| Per CPU-second | | 182, 167, 174 | 462, 504, 459 | |

`59a52e3` ran too. It made 8,776, 8,989 and 9,050 moves a second in `hot`, and 389, 385 and 344 in `contended`.
**The baseline's move is still faster than today's**, and so is its `hot`. It came before most of [what safety costs](cost-of-safety.md).

## With nodes and routers apart

Five groups at 5,835 writes a second, through the Go driver. The round trip was meant to be 1 ms, but **its measured median was 1.33 to 1.44**, so these rows are harsher than their targets.
In the last row the routers were meant to be 0.25 ms from every node, as if the primaries were in their zone. That distance was not measured.

| ms | Last release | Today |
|---|--:|--:|
| Even items: median move | 33.8, 31.4, 33.8 | 20.4, 19.3, 20.4 |
| Its p99 | 45.6, 42.2, 45.8 | 28.8, 28.5, 31.0 |
| One item at 189 moves a second: the p99 of all moves | 905, 184, 236 | 165, 120, 167 |
| That item's median | 424, 71, 102 | 46, 28, 36 |
| That item's p99 | 1,229, 219, 293 | 203, 183, 211 |
| The same, with the routers near | | 73, 114, 100 |

## Through `waybill bench`

| | Baseline | Last release | Today |
|---|--:|--:|--:|
| Five groups at 5,835/s: writes per CPU-second | 955, 979, 966 | 918, 956, 935 | 1,112, 1,132, 1,161 |
| A move's p99, ms | 8.0, 7.5, 7.8 | 16.1, 13.6, 14.4 | 10.3, 9.7, 9.3 |
| One group on four times its cache: writes/s | | 8,450, 8,230, 7,885 | 25,324, 24,974, 24,783 |
| Per CPU-second | | 2,435, 2,415, 2,341 | 3,102, 3,099, 3,108 |

## The targets

Ratios are of medians, and over the last release's unless the row says otherwise.

| | Target | Measured | |
|---|--:|--:|---|
| Median update at 2,000/s | 0.55 | 0.45 | met |
| Median move | 0.65 | 0.69 | missed |
| Writes per CPU-second flat out, five groups | 1.25, and then 2 | 1.30 | the first is met |
| Sixty groups | 1.7 | 2.66 | met |
| Median move, sixty groups over five | 1.6 | 1.64 | missed |
| `hot` and `contended`, over `59a52e3` | 1 | 0.62, 0.70 | missed |
| Apart, even items: a move's p99 | 25 ms | 28.8 | missed |
| The busiest item's p99 | 0.5 | 0.69 | missed |
| With the routers near | 25 ms | 100 | missed |
| At 5,835/s: writes per CPU-second | 2 | 1.21 | missed |
| A move's p99 there | 10 ms | 9.7 | met in two runs of three |
| One group on four times its cache | 3 | 3.03 | barely met; 2.4 times the rough 10,500/s from which the target was set |
| The same for ten minutes | 15,000/s | not run | [missed earlier](ten-minutes-and-bursts-on-one-group.md) |
| One group over MongoDB's replica set, with 128 and 512 clients | 4 | 2.30, 3.61 | missed |

## Two changes that did not ship

`6589c02e` took its turn in four cases. It [hurries ordinary entries to one backup](../decisions/hurrying-every-round.md), and [calls workers in later](../decisions/workers-for-long-turns.md).

| Writes per CPU-second | Runs | Over today's | Primaries' µs a write, today and with them | Backups' |
|---|--:|--:|--:|--:|
| Five groups at 2,000/s | 699, 716, 724 | 1.12 | 645; 617 | 499; 360 |
| At 5,835/s | 1,188, 1,258, 1,254 | 1.11 | 365; 353 | 246; 180 |
| Flat out | 2,062, 1,999, 2,092 | 1.10 | 216; 198 | 105; 79 |
| One group, 512 clients | 3,473, 3,536, 3,460 | 1.01 | 118; 119 | 19; 15 |

Its median move at 2,000 a second was 6.9, 6.7 and 6.5 ms, and its p99 at 5,835 was 10.6, 9.3 and 8.7.
