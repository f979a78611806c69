# Hurrying every transaction's rounds

*2027-01-08 · speed · current*

**Problem.** A move's median was [0.76 of the last release's](../measurements/after-reservations-anchors-and-workers.md), where the target is 0.65. It waits for three replicated rounds: the claim, the votes and the pre-commits.
Safety needs each. But each also waited for the entry in flight and any rest after it, and went to one backup, and a commit waits for the slowest of its groups.

**Chosen.** Such an entry goes at once, and to both backups, as a busy document's already did. It takes from the same ration of one a millisecond, but only while half a burst is left, so a queue still goes first (`node/src/pace.rs`).
Hurrying every vote had [once been rejected](busiest-item.md#hurrying-votes), when there was one round and no ration.

`waybill-sim --busy-item RATE --items 2000`, one run each. It has only moves, and computing is free.

| p50 and p99, ms | Before | After |
|---|--:|--:|
| 300 moves a second, round trips of 0.4 ms | 10.6, 13.1 | 9.0, 11.0 |
| 600 a second, 1 ms | 17.1, 21.5 | 13.7, 17.2 |
| 875 a second, which is five groups' share of the peak, 1 ms | 17.9, 22.1 | not run |
| One item at 189 a second, 1 ms | 15.1, 70 | 14.7, 74 |

With nothing kept for queues the first row was 8.8 and 11.0, and the third passed the simulator's limit on events.

**It costs CPU.** These are five groups through the Go driver, for 3 or 4 s, alternately. The machine was shared and its disk slow, so latencies are three times the usual or more, and only the ratios mean anything.

| | Median move before, ms | After | Writes per CPU-second before | After |
|---|--:|--:|--:|--:|
| 2,000 writes a second | 26, 23, 34 | 20, 18, 25 | 606, 568, 572 | 506, 502, 517 |
| 5,835 with even items, processes 1.3 ms apart | 74, 76, 85 | 69, 67, 80 | 1,140, 1,187, 1,205 | 1,107, 1,030, 1,132 |
| Flat out | 35, 41, 44 | 36, 39, 43 | 1,173, 1,218, 1,128 | 1,125, 1,181, 1,095 |

So a light load's median falls by a quarter for 12% fewer writes per CPU-second, and a full machine loses 3%. The p99s did not differ. It was taken because a move's latency comes first among the main job's numbers.

**A second machine did not confirm it.** Its 32 cores ran nothing else, but waited 346, 186 and 40 s for their host in the three runs. The delayed round trips were 2.4 to 3.3 ms, then 1.8 to 2.2, and then 1.3.

| Each run in order | Before | After |
|---|--:|--:|
| 2,000 writes a second: median move, ms | 9.9, 14.3, 13.8 | 9.0, 8.5, 17.5 |
| 5,835 with even items and delays: a move's p99 | 1,999, 101, 40 | 7,668, 114, 35 |
| Writes per CPU-second there | 770, 834, 889 | 533, 773, 684 |
| With the busiest item: its own p99 | | timed out, 7,733, 328 |
| `hot`, moves/s | | 1,927, 2,229, 2,180 |
| `contended`, moves/s | | 79, 122, 205 |

So it may do harm where processors are scarce.

**[On a quiet host](../measurements/short-runs-of-b783262a.md#without-hurrying-every-round) it cost five groups 15 to 16% of their writes per CPU-second, and left the median move as it was.** One group with 128 clients made 1 to 37% more writes with it.
That was on loopback, where an entry in flight is soon back.

## Which half of it helps

Four ways were then timed with every node and router held apart. The measured round trip was 1.3 to 1.5 ms.
These are five groups through the Go driver, for 4 s, three times in turn, with `make quick`'s build on 32 AMD EPYC cores. A star marks a run in which the host took over 8% of the CPU time.

| | Not hurried | At once, to both backups (ships) | At once, to one | To one, skipping only the rest after an entry |
|---|--:|--:|--:|--:|
| **Apart, 5,835/s, even items.** Median move, ms | 29.6, 31.1, 31.0 | 23.6, 23.4, 23.2 | 22.1, 24.4, 23.6 | 25.1, 25.7, 30.8* |
| Its p99 | 43, 48, 53 | 48, 42, 45 | 43, 48, 44 | 47, 50, 53* |
| Writes per CPU-second | 943, 1,070, 989 | 719, 702, 690 | 795, 752, 756 | 925, 880, 907* |
| **With the busiest item.** Its own p99, ms | 389, 864, 672 | 508, 385, 206 | 344, 344, 1,810* | 1,425, 1,491, 342 |
| **Loopback, 2,000/s.** Median move, ms | 8.7, 8.7, 8.8 | 8.3, 8.7, 9.0 | 8.0, 8.9, 8.1 | 8.7, 9.0, 9.3 |
| Writes per CPU-second | 512, 504, 502 | 477, 448, 449 | 519, 485, 483 | 526, 507, 493 |
| **Loopback, flat out.** Backups' µs a write | 103, 104, 101 | 166, 182, 183 | 120, 132, 140* | 113, 124, 117 |
| Writes per CPU-second | 950, 1,014, 1,122 | 878, 841, 846 | 917, 866, 934* | 932, 904, 911 |

**The simulator was right, so the rule stays:** on a network, hurrying takes a quarter off the median. All of that comes from not waiting. Sending only a queue's entries to both backups keeps it, and does 8% more writes per CPU-second.
**That is the best of the four.** `539d8fdc` was ready too late for that release, and it [has shipped since](riders.md). `a08e156c` has all four.

The last column is cheaper still, but the busiest item was far slower in two of its three runs. Hurrying only under a light load was not built, since the gain that matters is at the peak.
