# Every measure of `f98e6bb`

*2027-01-05 · speed · record*

As `make bench` tabulated [the runs](performance/runs.jsonl) of [that round](earlier-builds.md#against-the-targets).

| Load | Measure | waybill | mongodb |
| --- | --- | --- | --- |
| Ladder | highest rate with a move p99 of 25 ms or less | 50,000 | 2,000 |
| Go driver, ladder | highest rate with a move p99 of 25 ms or less | 24,000 | 2,000 |
| Flat out | writes per CPU-second | 3,521 | 403 |
|  | writes/s | 34,613 | 8,821 |
|  | move p99, ms | 10 | 45.6 |
| 3,000 writes/s | move p50, ms | 1.92 | 7.75 |
|  | move p99, ms | 3.47 | 31.1 |
| `hot` | writes/s | 15,121 | 344 |
|  | move p99, ms | 6.63 | 3,266 |
|  | retries | 0 | 12,642 |
|  | most attempts | 1 | 50 |
| `contended` | writes/s | 532 | 280 |
|  | move p99, ms | 145 | 3,294 |
|  | retries | 63 | 12,841 |
|  | most attempts | 2 | 38 |
| Go driver, flat out | writes per CPU-second | 2,397 | 427 |
|  | writes/s | 20,026 | 8,400 |
|  | move p99, ms | 16.1 | 45.3 |
| Go driver, 3,000 writes/s | move p50, ms | 2.72 | 9.15 |
|  | move p99, ms | 4.42 | 13.4 |
| Go driver, `hot` | writes/s | 11,446 | 274 |
|  | move p99, ms | 9.15 | 3,604 |
|  | retries | 0 | 11,180 |
|  | most attempts | 1 | 47 |
| Go driver, `contended` | writes/s | 445 | 212 |
|  | move p99, ms | 166 | 3,981 |
|  | retries | 63 | 10,524 |
|  | most attempts | 2 | 37 |
| Primary killed | peak, writes/s | 35,000 | 1,400 |
|  | failures | 0 | 0 |
|  | its group's longest pause, ms | 78.9 | 11,411 |
|  | p99 of moves that avoid it, ms | 22.7 | none |
| Primary frozen | peak, writes/s | 35,000 |  |
|  | failures | 0 |  |
|  | its group's longest pause, ms | 445 |  |
|  | p99 of moves that avoid it, ms | 1,467 |  |
| Burst | peak, writes/s | 35,000 | 1,400 |
|  | failures | 0 | 0 |
|  | move p99 in the burst, ms | 2,954 | 20.8 |
|  | time to drain, ms | none | 1,000 |
| Flat out, 512 clients | writes/s | 47,716 | 9,417 |
|  | most memory, MiB | 2,954 | 3,169 |
| Offered twice that | writes/s | 56,660 | 6,146 |
|  | most memory, MiB | 3,765 | 6,906 |
|  | failed or never started | 233,428 | 189,399 |
| 1 ms apart, at peak | writes/s | 34,976 |  |
|  | move p99, ms | 25.1 |  |
|  | real round trip p50, ms | 1.25 |  |
|  | real round trip p99, ms | 2.82 |  |
| 1 ms apart, `hot` | writes/s | 11,077 |  |
|  | move p99, ms | 9.85 |  |
|  | real round trip p50, ms | 1.21 |  |
|  | real round trip p99, ms | 1.7 |  |
