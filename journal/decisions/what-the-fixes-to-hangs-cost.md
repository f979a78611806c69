# What the fixes to hangs cost

*2027-01-09 · operations · current*

Quick builds of 9fbb3a5f and 940ca255 ran the main job on five groups, alternately, three times each for 4 s, on an otherwise idle machine of 32 cores:
`python3 -m benchmarks.headline BINARY five-2000 five-flat`. These are medians, with the worst run in brackets.

| | 9fbb3a5f | 940ca255 |
|---|--:|--:|
| Writes per CPU-second, at 2,000 a second | 338 (330) | 335 (334) |
| A move's p99 there, ms | 14.8 (16.3) | 14.1 (15.4) |
| Writes a second, flat out | 9,070 (8,008) | 8,883 (7,072) |
| Per CPU-second there | 665 (630) | 655 (618) |

The differences are within the noise. The host took 12% and 17% of the processors in the two worst runs flat out.
