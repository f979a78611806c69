# The release builds of c36c73c5 and b746c952, side by side

*2027-01-10 · performance · record*

The changes between these commits had each been timed alone. Together they make plain updates and reads 17% quicker on ordinary groups, for 7% less CPU and **5% more packets**.
**A move's median, a hub's deciding thread and five groups' throughput did not change. One group flat out and a lone client are about 5% slower.** The targets for a move, a hub and CPU are missed.

**Method.** Both are `make build`, each with its own commit's profile, on a virtual machine of 32 AMD EPYC cores. They took turns three times, with no warm-up run, under the newer commit's benchmarks and Go job.
Cells list every run, in order, and times are in ms. No operation failed, no answer was wrong, and all 36 audits were clean.

## The slice at the peak, 1 ms apart

Each run is `python -m benchmarks.slice --parts PART --seconds 10`. The host stole 0.41 and 0.25 of a core in the two starred runs, and under 0.1 in the others.

| | `groups`, old | `groups`, new | `hub`, old | `hub`, new |
|---|--:|--:|--:|--:|
| The measured round trip | 1.25, 1.27, 1.26 | 1.22, 1.27, 1.22 | 1.72, 1.61\*, 1.58 | 1.51\*, 1.48, 1.66 |
| Move p50 (target 12) | 16.2, 17.2, 16.6 | 16.5, 16.9, 16.5 | 22.8, 25.6\*, 21.8 | 22.3\*, 20.7, 21.8 |
| Move p99 (target 17) | 24, 46, 26 | 25, 25, 23 | 45, 420\*, 51 | 86\*, 45, 49 |
| The busiest item's p99 | 91, 119, 104 | 78, 117, 97 | 202, 2,056\*, 200 | 369\*, 198, 210 |
| Update p50 | 8.9, 9.3, 9.0 | **7.5, 7.7, 7.5** | 11.3, 12.7\*, 10.9 | 11.1\*, 10.3, 10.8 |
| Read by key, p50 | 4.5, 4.7, 4.5 | **3.7, 3.8, 3.8** | 5.7, 6.6\*, 5.6 | 5.8\*, 5.3, 5.6 |
| Packets for a write and its read | 16.2, 16.1, 16.2 | **17.0, 16.9, 17.0** | 30.1, 30.2\*, 30.0 | 29.3\*, 29.5, 29.5 |
| CPU for them, µs | 1,243, 1,323, 1,278 | 1,190, 1,209, 1,183 | 1,945, 2,156\*, 1,921 | 1,972\*, 1,890, 1,931 |
| One primary's deciding thread, or the hub's: % busy | 48, 51, 49 | 51, 51, 49 | 73, 55\*, 76 | 78\*, 76, 74 |

**[The seventh that the hub's thread lost](../decisions/the-hubs-thread.md) does not show here.** That was between `quick` builds, and included a change that was then taken back.
We do not know which of those explains it, or why the thread was only 55% busy in the old build's worst run.

## Flat out, with no delay

These ran as `benchmarks.headline` runs its cases, for 6 s, with the clients that are named. The host stole 2% of the CPU in the starred run, and 1% at most in the others.

| | | Writes a second | Per CPU-second | Move p50 | Move p99 |
|---|---|--:|--:|--:|--:|
| Five groups, 256 clients | Old | 20,108, 19,034, 20,436 | 1,797, 1,802, 1,926 | 18.3, 18.8, 18.0 | 35, 38, 34 |
| | New | 19,464\*, 20,272, 19,964 | 1,966\*, 1,719, 1,859 | 18.4\*, 17.7, 18.2 | 34\*, 32, 32 |
| One group, 256 clients | Old | 16,536, 15,429, 17,463 | 3,255, 3,461, 3,463 | 22.3, 25.3, 21.0 | 38, 42, 38 |
| | New | 15,041, 15,930, 15,683 | 3,499, 3,642, 3,596 | 26.4, 24.7, 25.2 | 44, 42, 43 |
| `hot`, 64 clients | Old | 5,355, 5,274, 5,616 | 588, 587, 628 | 11.8, 11.9, 11.2 | 17, 17, 16 |
| | New | 5,204, 5,454, 5,356 | 631, 641, 616 | 12.0, 11.5, 11.7 | 18, 17, 17 |
| Five groups, one client | Old | 367, 342, 361 | 346, 312, 318 | 4.8, 5.2, 4.9 | 11, 10, 10 |
| | New | 314, 342, 349 | 284, 310, 309 | 5.5, 5.0, 5.0 | 10, 11, 9 |

## What became slower

None of these was traced to its cause.

- `groups` sends 5% more packets, in every pair.
- One group flat out makes 9 and 10% fewer writes in two pairs, and 3% more in the other. Its median move rose from 22 to 25 ms. The ranges overlap, so this is likely and not settled. It makes 4% more writes per CPU-second.
- A lone client makes 14%, 0% and 3% fewer writes. Primaries spent more on each in every pair: 1,415 to 1,545 µs, against 1,270 to 1,382.

Both builds pass far more than in [the last such comparison](gate-links-and-riders-together.md), which had no profiles and other machines. That is no gain of these changes.

Not measured: the `router` part, and so the headline's packets; longer round trips; twice the peak; the busiest item's capacity; overload; and MongoDB.
