# What all the fixes since 0.3.0 cost

*2027-01-09 · transactions · record*

The main job ran on `e52a04ea` and `481c09dc` in turn, three times each, [as before](cost-of-the-first-fixes-since-0-3-0.md): `quick` builds, for four seconds, on a virtual machine of 32 cores that ran nothing else.

    python3 -m benchmarks.headline target/quick/waybill five-2000 five-flat

| Five groups | `e52a04ea`, each run | `481c09dc`, each run | Ratio of medians |
|---|--:|--:|--:|
| At 2,000 a second: an update's p50, ms | 3.84, 2.64, 4.19 | 7.26, 5.66, 9.41 | **1.89** |
| The same: a move's p50, ms | 15.2, 11.0, 15.7 | 17.9, 14.3, 22.8 | 1.18 |
| The same: writes per CPU-second | 396, 395, 418 | 345, 334, 364 | **0.87** |
| Flat out: writes a second | 5,136, 6,341, 5,494 | 6,038, 5,931, 4,749 | 1.08 |
| The same: writes per CPU-second | 688, 802, 710 | 684, 700, 609 | 0.96 |

Every audit was clean. Only in the rows in bold do the ranges not overlap. They agree with the first measurement, which put the cost on claiming each retryable write's number.

The host stole 3 to 45% of the processors, so the times are long and the rates flat out show nothing. The job uses no collations, streams, logins or moves of ranges.
