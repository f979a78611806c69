# The new commit path, workers and the direct log, against the last release

*2027-01-08 · performance · record*

`f7cc7526` and `b3cb8c95` ran alternately, three times each, on 32 AMD EPYC cores, through the Go driver with two routers, for 4 s on 12,000 documents. Both had thin LTO and no branch profile.
Each cell has the three runs in order. **In the new build's second run the host was crowded:** its processors waited 318 s, against at most 6 s in the others. No run had a failure or a wrong answer.

| | `f7cc7526` | `b3cb8c95` | Ratio of medians | Target |
|---|--:|--:|--:|--:|
| Five groups at 2,000/s: median write, ms | 3.60, 3.33, 3.36 | 1.49, 1.90, 1.52 | 0.45 | 0.55 |
| Median move, ms | 10.2, 9.4, 9.5 | 7.1, 8.9, 7.2 | 0.76 | 0.65 |
| A move's p99, ms | 14.2, 12.9, 14.0 | 10.8, 16.8, 11.1 | 0.79 | |
| Writes per CPU-second | 421, 426, 416 | 642, 621, 657 | 1.53 | |
| Five groups flat out: writes/s | 11,798, 12,322, 13,051 | 15,791, 3,860, 15,770 | 1.28 | |
| Per CPU-second | 1,373, 1,402, 1,446 | 1,751, 861, 1,748 | 1.25 | 1.25, and then 2 |
| Sixty groups at 2,000/s: median move, ms | 44.3, 41.7, 31.4 | 10.2, 105, 9.9 | 0.24 | |
| Sixty groups flat out: per CPU-second | 176, 169, 185 | 418, 230, 398 | 2.26 | 1.7 |
| One group flat out: writes/s | 8,609, 8,970, 9,437 | 10,483, 5,144, 10,541 | 1.17 | |
| Per CPU-second | 2,731, 2,830, 2,951 | 2,621, 1,878, 2,682 | 0.93 | |
| `hot`, moves/s | 5,087, 5,023, 5,157 | 4,682, 1,304, 4,943 | 0.92 | 8,857/s |
| `contended`, moves/s | 242, 243, 243 | 249, 152, 242 | 1.00 | 345/s |

The median move on sixty groups is now 1.42 times that on five, where it was 4.4. The target is 1.6.

**The direct log by itself.** On an overloaded machine it had shown a worse p99, so the same build also ran with `log_writes=buffered`. Direct stays the default. Kernel workers' time is not counted, which flatters it.

| Five groups | Buffered | Direct |
|---|--:|--:|
| At 2,000/s: median move, ms | 8.3, 17.3, 8.6 | 7.1, 8.9, 7.2 |
| Its p99 | 11.6, 32.4, 12.5 | 10.8, 16.8, 11.1 |
| Flat out: writes/s | 13,761, 9,805, 13,537 | 15,791, 3,860, 15,770 |
| Per CPU-second | 1,509, 1,306, 1,493 | 1,751, 861, 1,748 |

So of the 25% gained flat out, 17 points are the log's. [Reservations and anchors](../decisions/anchors.md) had gained 20% alone, so something that landed beside them has taken most of that back.
The suspects are workers (a sixth, on one group), statistics by shape, longer index entries and the planner. They were not measured apart.
