# Short runs against the last release and MongoDB, with each role's CPU

*2027-01-08 · performance · record*

`python3 -m benchmarks.headline` ran `f7cc7526` and `b783262a` alternately, three times each, for 4 s a case, on 32 AMD EPYC cores. Both had thin LTO and no branch profile, and the later build's generators.
Each cell has the three runs in order. The processors waited for their host 34, 4 and 1 s in the old build's runs, and 21, 5 and 7 s in the new one's. No run on this page had a failure or a wrong answer.

| | `f7cc7526` | `b783262a` | Ratio of medians | Target |
|---|--:|--:|--:|--:|
| **Go driver.** Five groups at 2,000/s: median move, ms | 11.3, 9.9, 11.6 | 7.2, 7.6, 7.6 | 0.67 | 0.65 |
| A move's p99 | 16.9, 14.5, 17.2 | 11.2, 11.7, 50.9 | 0.69 | |
| Writes per CPU-second | 430, 422, 422 | 577, 565, 575 | 1.36 | |
| Five groups flat out: writes/s | 9,211, 12,010, 11,047 | 12,179, 13,994, 14,312 | 1.27 | |
| Per CPU-second | 1,160, 1,375, 1,311 | 1,350, 1,297, 1,283 | **0.99** | 2 |
| One group, 128 clients: writes/s | 6,084, 8,694, 8,554 | 10,312, 11,195, 11,128 | 1.30 | |
| Per CPU-second | 2,014, 2,771, 2,742 | 2,504, 2,704, 2,677 | 0.98 | |
| One group, 512 clients: writes/s | 6,940, 9,830, 10,176 | 16,916, 18,537, 17,029 | 1.73 | |
| Per CPU-second | 1,816, 2,699, 2,737 | 2,678, 2,917, 2,716 | 1.01 | |
| `hot`, moves/s | 4,054, 4,955, 4,641 | 4,765, 5,051, 4,624 | 1.03 | 8,857/s |
| `contended`, moves/s | 166, 231, 224 | 244, 233, 169 | 1.04 | 345/s |
| **`waybill bench`.** Five groups at 5,835/s: per CPU-second | 865, 906, 917 | 951, 929, 865 | **1.03** | 2 |
| A move's p99, ms | 26.5, 15.0, 15.9 | 13.9, 13.3, 15.8 | 0.87 | 10 ms |
| One group on four times its cache: writes/s | 6,070, 7,754, 8,047 | 17,714, 20,365, 16,830 | 2.28 | 3 |
| Per CPU-second | 1,768, 2,359, 2,413 | 2,270, 2,484, 2,167 | 0.96 | |

MongoDB 8.3.7's replica set ran after each of the old build's runs. The target is 4 times its rate.

| Clients | Writes/s | Per CPU-second | One group's rate over it |
|--:|--:|--:|--:|
| 128 | 5,134, 6,023, 6,231 | 285, 304, 312 | 1.85 |
| 512 | 5,133, 5,454, 5,805 | 260, 277, 291 | 3.12 |

## CPU by role

Medians, in µs a write, old and then new. The old log had a thread, which is in the last column. The direct log's work is in its member's.

| | Routers | Primaries | Backups | Stores, and logs' threads |
|---|--:|--:|--:|--:|
| Five groups at 2,000/s | 569; 440 | 841; 733 | 327; 528 | 649; 36 |
| At 5,835/s | 363; 322 | 423; 446 | 95; 279 | 222; 30 |
| Flat out | 291; 246 | 308; 367 | 50; 133 | 129; 26 |
| One group, 128 clients | 183; 139 | 109; 169 | 11; 37 | 63; 32 |
| 512 clients | 190; 165 | 102; 151 | 10; 23 | 74; 32 |
| Four times its cache | 185; 166 | 149; 206 | 11; 20 | 79; 49 |

We had thought that routers had become twice as dear, from 72 and 203 µs on a machine of 12 cores. **That was wrong:** on one machine they are 10 to 24% cheaper than the last release's. It is the nodes that have taken the gain back.

## Without hurrying every round

The same source was also built with [that rule](../decisions/hurrying-every-round.md) off. The fixed rates are from a slightly earlier commit on another host, whose processors waited under 0.2 s in the four runs
for which that is known. The first run with the rule was lost, when its output was cut off.

| | Off | On |
|---|--:|--:|
| Five groups at 2,000/s: per CPU-second | 622, 601, 633 | 526, 533 |
| Median move, ms | 8.0, 8.4, 8.0 | 8.8, 7.8 |
| Its p99 | 17.7, 13.9, 12.9 | 23.6, 12.3 |
| At 5,835/s: per CPU-second | 1,105, 1,069, 1,082 | 898, 909 |
| Median move | 9.5, 8.5, 7.5 | 8.6, 8.3 |
| Its p99 | 22.9, 14.3, 14.4 | 25.7, 19.1 |
| Backups' µs a write | 163, 177, 187 | 279, 282 |
| Flat out: writes/s | 12,308, 14,054, 12,135 | 12,179, 13,994, 14,312 |
| Per CPU-second | 1,526, 1,640, 1,379 | 1,350, 1,297, 1,283 |
| One group, 128 clients: writes/s | 10,234, 9,605, 8,116 | 10,312, 11,195, 11,128 |
| Per CPU-second | 2,829, 2,579, 2,134 | 2,504, 2,704, 2,677 |

## An earlier set, on a crowded host

Here the processors waited 3, 76 and 5 s in the old build's runs, and 78, 93 and 66 s in those of `dc397244`. Cells have writes a second, and then writes per CPU-second.

| | `f7cc7526` | `dc397244` |
|---|--:|--:|
| Five groups flat out | 10,510, 5,058, 9,726; 1,273, 788, 1,159 | 13,857, 5,658, 11,424; 1,287, 816, 1,245 |
| With `router_threads=1` | | 6,593, 9,803, 7,007; 1,133, 1,350, 1,064 |
| One group, 128 clients | 8,316, 5,747, 6,479; 2,648, 1,901, 2,070 | 11,400, 6,702, 9,727; 2,676, 1,648, 2,357 |
| 512 clients | 9,871, 6,889, 8,254; 2,731, 1,839, 2,164 | 19,108, 11,374, 17,656; 2,923, 2,041, 2,840 |
| With `router_threads=2` | | 9,426, 13,302, 8,864; 2,031, 2,274, 1,856 |
| `hot` | 4,568, 2,384, 4,358; 451, 295, 420 | 4,983, 2,438, 4,434; 521, 317, 459 |
| `contended` | 222, 137, 177; 80, 52, 65 | 219, 138, 198; 99, 63, 90 |
| Four times the cache | 8,127, 5,161, 6,324; 2,369, 1,453, 1,881 | 11,018, 14,540, 14,218; 1,753, 1,943, 1,918 |
| **A move's p99 in ms, in place of the rate.** Five groups at 2,000/s | 15.0, 19.2, 21.1; 432, 417, 405 | 12.5, 16.1, 13.1; 552, 465, 501 |
| At 5,835/s | 15.1, 53.8, 19.1; 925, 855, 867 | 21.8, 19.2, 21.6; 906, 843, 842 |
| With `router_threads=1` | | 18.3, 21.7, 30.0; 926, 892, 914 |

At 5,835 a second, routers took 345, 361 and 369 µs a write with their threads following the load, and 297, 307 and 308 on one thread each. The rows flat out are too noisy to judge that rule by. It was left as it is.
