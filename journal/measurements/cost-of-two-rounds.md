# What two rounds and the other fixes since f7cc7526 cost

*2027-01-08 · speed · record*

**Question.** Every commit across groups gained a round of replication, and `shard` and `router` were restructured. The guess was a tenth or more off the main job.

**Answer.** No cost shows on the main job, since the pre-commit took the place of a round trip that was there already. A document that every move reads and then writes passes about 14% fewer,
which is near the simulator's 12%. The ranges overlap in every row, so none of these differences is proven. The changes were measured together, and not one by one.
The rise at five groups is not explained.

The two builds ran alternately, by `make build` and the command in [the manual](../../docs/performance.md), on an otherwise idle machine with 32 AMD EPYC cores. Every run is given, in order. None had a failure or a wrong answer.

| | `f7cc7526` | `3475e8ac` | MongoDB 8.3.7 |
|---|--:|--:|--:|
| Five groups, flat out: writes/s | 9,873; 12,111; 10,803 | 12,624; 12,989; 10,994 | 2,143; 2,108; 1,739 |
| The same: per CPU-second | 1,252; 1,426; 1,326 | 1,568; 1,587; 1,431 | 84; 85; 77 |
| At 2,000 writes/s: move p50, ms | 11.1; 9.8; 11.1 | 10.3; 11.3; 12.5 | |
| The same: p99, ms | 16.9; 14.9; 19.7 | 15.4; 17.2; 19.2 | |
| `hot`: moves/s | 4,982; 5,366; 5,027 | 5,174; 4,919; 4,306 | 51; 48; 52 |
| `contended`: moves/s | 227; 251; 176 | 209; 196; 178 | |
| One group, or unsharded: writes/s | 9,021; 9,321; 7,799 | 9,676; 10,070; 8,350 | 5,641; 5,270; 5,549 |
| The same: per CPU-second | 2,917; 3,029; 2,529 | 3,052; 3,204; 2,731 | 292; 285; 288 |
| CPU-seconds that the host kept the run waiting | 9; 1; 11 | 11; 30; 51, with MongoDB's | |

## An earlier try, on a crowded host

This was `b41615b1`, before the restructuring, with thin LTO and no branch profile for either build. Only the third pair had the host to itself.

| | `f7cc7526` | `b41615b1` |
|---|--:|--:|
| Five groups, flat out: writes/s | 7,188; 7,823; 11,045 | 4,228; 10,006; 12,910 |
| The same: per CPU-second | 1,048; 1,105; 1,304 | 755; 1,230; 1,461 |
| At 3,000 writes/s: move p50, ms | 11.6; 11.5; 12.1 | 52.2; 14.7; 12.1 |
| `hot`: moves/s | 1,436; 3,443; 5,326 | 2,031; 4,178; 4,790 |
| `contended`: moves/s | 100; 189; 249 | 141; 166; 212 |
| CPU-seconds that the host kept the run waiting | 137; 50; 3 | 179; 7; 0 |

The third pair shows a like rise with no profile at all, so the fresh branch profile is probably not its cause.

## f7cc7526 against MongoDB, with more groups

These came from an independent program for the job, on the Go driver.

| | Waybill | MongoDB 8.3.7 |
|---|--:|--:|
| Five groups, flat out: writes a second; per CPU-second | 13,800; 1,290 | 1,870; 76 |
| One group, against an unsharded replica set | 9,200; 2,500 | 5,850; 299 |
| Twenty groups | 9,050; 600 | 915; 31 |
| Sixty groups | 4,100; 204 | not run |
| Five groups at 2,000 writes a second: a move's p50 and p99, and the median write, in ms | 10.8, 17, 3.7 | past its capacity |
| Every move increments one document, 64 clients: moves a second | 4,400 | 58 |
| No moves after a primary is killed | 57 ms | 10.5 s |

**Method.** The two ran alternately on one machine with 32 AMD EPYC cores, three times each, for 12 s on data that fits the cache. Cells are medians. CPU time counts every server process.
MongoDB was conda-forge's build, sharded into as many groups except in the second row. That row is the harder comparison, since a replica set never runs two-phase commit.
No run had a wrong answer or a failure. All the groups shared the one machine, so adding groups added no cores.
