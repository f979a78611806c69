# The slice's baseline: 6f5f76c9 beside 7d2594bc

*2027-01-10 · performance · record*

**Method.** [The slice](../../benchmarks/README.md#the-slice) ran on a quiet machine of 32 cores (virtual, AMD EPYC), with the two builds in turn.
Both had thin LTO and no profile, so both are slower than a packaged release. Each run measured 8 s of `groups`, or 5 to 6 s of the other parts, after a warm-up of 6 s.
Every run is listed, in order. No answer was wrong, and every audit was clean. Times are in ms, and a move's percentiles give the busiest item its true share.

| | 6f5f76c9 | 7d2594bc |
|---|--:|--:|
| `groups` at the peak, 1 ms (really 1.28 to 1.46): move p50 | 19.5, 18.0, 22.9* | 17.9, 17.7, 19.1 |
| p99 | 72, 27, 143* | 26, 27, 63 |
| The cluster's CPU for each write, µs | 1,566, 1,510, 1,632* | 1,509, 1,481, 1,562 |
| `groups` at half the peak: p50 | 16.5, 16.2, 16.8 | 16.8, 16.5, 16.8 |
| p99 | 24, 28, 25 | 34, 29, 43 |
| CPU for each write, µs | 2,010, 1,991, 2,050 | 2,108, 2,004, 2,082 |
| `groups` at the peak, 3 ms (really 3.3 to 3.6): p50 | 38.1, 37.4, 39.4 | 38.7, 36.9, 39.2 |
| p99 | 4,358, 4,653, 4,653 | 2,818, 3,441, 3,604 |
| The busiest item's moves a second, of 189 | 91, 90, 88 | 123, 117, 91 |
| The busiest item's moves a second at 1 ms, of 378 (two runs) | 190, 200 | 197, 176 |
| `hub` at the peak, 1 ms (really 1.6 to 2.6): p50 | 27.9, 40.4, 44.3 | 26.2, 24.1, 24.4 |
| p99 | 1,450, 2,359, 2,818 | 770, 422, 467 |
| The busiest item's moves a second, of 189 | 144, 108, 88 | 178, 183, 168 |
| The deciding thread's load | 64, 63, 63% | 64, 61, 60% |
| `hub` at half the peak (one run): p50; p99 | 17.8; 36 | 17.4; 43 |
| `hub` at twice the peak, the busiest item at 189 (one run): moves a second, of 5,600 | 2,054† | 2,801 |
| p99 | 12,714 | 9,896 |
| `router` at the peak (one run; really 1.7 to 1.8): p50; p99 | 22.5; 36 | 23.9; 48 |
| Requests for each write | not counted | 10.9 |
| Packets between the router and nodes, for each write | 20.5 | 20.2 |
| Packets between members, for each write, in `groups` | 3.5 | 3.5 to 3.6 |
| Log entries; syncs, for each write, in `groups` | 0.89; 2.6 | 0.89; 2.6 |

\* The host stole 2.3 cores during this run, and at most 0.2 during any other. † 818 operations failed or never started.

7d2594bc is no slower at the peak. At half the peak its p99 was higher in all three pairs and in the hub's one, and it used 1 to 5% more CPU. Those runs are short, and the cause was not traced.
[The decision](../decisions/the-slice.md) compares these figures with earlier ones, and says what the slice does not reproduce.
