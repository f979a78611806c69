# What the fixes to answers and large requests cost

*2027-01-09 · transactions · record*

The main job ran on `90bf1eda` and `ca25c8c2` in turn, three times each, [as before](cost-of-the-first-fixes-since-0-3-0.md): `quick` builds, on an otherwise idle virtual machine of 32 cores.

    python3 -m benchmarks.headline target/quick/waybill five-2000 five-flat

| Five groups | `90bf1eda`, each run | `ca25c8c2`, each run | Ratio of medians |
|---|--:|--:|--:|
| At 2,000 a second: an update's p50, ms | 3.62, 3.58, 3.74 | 3.73, 3.69, 3.58 | 1.02 |
| The same: a move's p50, ms | 9.2, 9.2, 9.3 | 9.3, 9.4, 9.1 | 1.01 |
| The same: writes per CPU-second | 351, 351, 356 | 342, 344, 344 | **0.98** |
| Flat out: writes a second | 7,964, 8,856, 9,226 | 9,496, 8,783, 9,058 | 1.02 |
| The same: writes per CPU-second | 708, 731, 736 | 732, 690, 692 | 0.95 |

Every audit was clean. Only in the row in bold do the ranges not overlap. The fixes were measured together, each run lasted four seconds, and flat out the host stole 3 to 17% of the processors.
The job uses no collations, streams or logins, so it does not show what the fixes to those cost.
