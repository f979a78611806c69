# What the first fixes since 0.3.0 cost

*2027-01-09 · transactions · record*

The main job ran through the stock Go driver on `e52a04ea` and `587b6d21` in turn, three times each, on an otherwise idle virtual machine of 32 cores. Both were `quick` builds, so the figures are about half of a release's.

    python3 -m benchmarks.headline target/quick/waybill five-2000 five-flat one-128

| | `e52a04ea`, each run | `587b6d21`, each run | Ratio of medians |
|---|--:|--:|--:|
| Five groups at 2,000 a second: an update's p50, ms | 2.10, 2.70, 2.01 | 4.77, 3.36, 3.81 | **1.81** |
| The same: a move's p50, ms | 9.1, 11.5, 8.8 | 11.9, 8.5, 9.7 | 1.07 |
| The same: writes per CPU-second | 425, 357, 455 | 311, 352, 330 | **0.78** |
| Five groups flat out: writes a second | 9,071, 8,488, 8,994 | 6,616, 9,884, 9,841 | 1.09 |
| The same: writes per CPU-second | 730, 749, 746 | 628, 756, 711 | 0.95 |
| One group, 128 clients: writes a second | 7,531, 6,673, 8,343 | 6,596, 8,187, 7,756 | 1.03 |

Every audit was clean. Only the two rows in bold lie outside the noise. They fit the round of replication that each retryable write now spends on claiming its number, though the fixes were measured together.

The rates flat out show no gain. The host stole 9 to 20% of the processors in all three of the old build's runs with five groups, and in only the first of the new one's.
