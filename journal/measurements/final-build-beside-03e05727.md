# The release build of 652b414f, beside 03e05727 and MongoDB

*2027-01-10 · performance · record*

**In the one undisturbed pair, the new build was 1 to 6% slower than 03e05727 in each case that ran flat out.** That is within the runs' spread, so it is neither shown nor ruled out. **An overloaded primary did only 38 and 63% of its best rate,** where 83% had been recorded.

**Method.** Both builds are `make build`, each with its own profile, on a virtual machine with 32 AMD EPYC cores that ran nothing else. They took turns three times, old first, under the newer commit's benchmarks and Go job.
MongoDB is conda-forge's 8.3.7: one replica set of three, with majority writes and 5 GiB of cache each. It ran after each of the new build's turns.
Cells list every run in order, and times are in ms. No answer was wrong, and every audit was clean. Operations failed only in the run marked †.

**The machine's host was busy for some minutes, and most of those fell in the new build's turns.** So its medians are too low, and the third round is the only fair pair.

## With no delay

Each run is `python -m benchmarks.headline BINARY CASE --seconds 5`, with `mongodb` as the binary for the last column. Brackets give the host's stolen time over the busy time, where that was 1% or more.

| | | Old | New | MongoDB |
|---|---|--:|--:|--:|
| `one-128` | Writes a second | 12,125, 8,246 (21%), 14,262 | 7,232 (26%), 12,396, 13,414 | 3,944 (39%), 7,050, 7,112 |
| | Per CPU-second | 3,216, 2,914, 3,775 | 2,760, 3,336, 3,481 | 290, 374, 361 |
| | Move p99 | 26, 38, 23 | 42, 27, 23 | 91, 70, 68 |
| `one-512` | Writes a second | 20,964, 23,102, 23,627 | 11,430 (38%), 22,152, 22,399 | 3,538 (40%), 6,750, 6,906 |
| | Per CPU-second | 3,280, 3,554, 3,768 | 2,463, 3,502, 3,550 | 259, 340, 346 |
| | Move p99 | 66, 63, 55 | 127, 60, 65 | 1,040, 578, 594 |
| `five-flat` | Writes a second | 15,072, 13,207 (4%), 15,266 | 6,266 (36%), 10,072 (21%), 15,102 | |
| | Per CPU-second | 1,788, 1,655, 1,802 | 1,144, 1,423, 1,771 | |
| | Move p99 | 18, 32, 20 | 49, 47, 20 | |
| `hot` | Moves a second | 5,642, 5,192, 5,767 | 2,364 (38%), 4,072 (14%), 5,477 | 127 (24%), 202, 194 |
| | Per CPU-second | 669, 689, 660 | 420, 515, 663 | 19, 31, 29 |
| | Move p99 | 17, 18, 16 | 46, 71, 17 | 5,079, 4,391, 3,981 |
| `five-2000` | Update p50 | 2.8, 3.0, 2.9 | 5.4 (16%), 3.3 (4%), 2.9 | |
| | Move p50 | 6.4, 6.8, 6.4 | 11.2, 7.2, 6.5 | |
| | Move p99 | 10.2, 33.3, 10.6 | 24.3, 87.6, 9.9 | |
| | Per CPU-second | 613, 586, 607 | 544, 529, 618 | |

In the third round the new build's four rates are 6, 5, 1 and 5% lower than the old one's. Each is within the range of the old build's undisturbed runs.
By medians, one group makes 1.8 times MongoDB's writes with 128 clients, and 3.3 times with 512. The target of 4 is missed.
Against [e218b7b7](release-builds-side-by-side.md), on another machine, an update at 2,000 a second takes 2.9 ms for 1.6, as [claims](cost-of-all-the-fixes-since-0-3-0.md) led us to expect.

## The slice at the peak, 1 ms apart

Each run is `python -m benchmarks.slice --parts PART --seconds 8`. The last column adds `--set workers_from_percent=60`.

| | `groups`, old | `groups`, new | `hub`, old | `hub`, new | `hub`, new, from 60% |
|---|--:|--:|--:|--:|--:|
| Cores stolen by the host | 0.02, 0.83, 0.01 | 2.22, 1.82, 0.02 | 0.07, 1.48, 0.05 | 11.27†, 0.02, 0.03 | 1.66, 0.08, 0.59 |
| The measured round trip | 1.24, 1.24, 1.19 | 1.25, 1.29, 1.24 | 1.73, 1.58, 1.46 | 3.92, 1.30, 1.37 | 1.58, 1.56, 1.39 |
| Writes a second | 5,807, 5,769, 5,827 | 5,797, 5,868, 5,870 | 5,524, 5,459, 5,516 | 2,914, 5,538, 5,557 | 5,504, 5,505, 5,525 |
| Move p50 (target 12) | 16.5, 17.0, 16.1 | 16.6, 17.8, 16.5 | 22.3, 23.9, 20.6 | 5,833, 20.2, 21.2 | 28.5, 25.0, 27.3 |
| Move p99 (target 17) | 48, 109, 24 | 84, 159, 27 | 195, 197, 45 | failed, 39, 52 | 1,688, 320, 586 |
| The busiest item's p99 | 112, 232, 99 | 1,712, 1,081, 135 | 676, 2,097, 145 | failed, 224, 239 | 5,636, 1,556, 2,195 |
| Update p50 | 7.6, 7.8, 7.4 | 7.7, 8.3, 7.5 | 11.1, 11.6, 10.2 | 3,310, 10.0, 10.4 | 13.2, 11.8, 12.7 |
| Packets for a write and its read | 17.0, 16.8, 17.0 | 16.2, 16.4, 17.0 | 29.7, 28.7, 29.6 | 31.6, 29.7, 29.4 | 28.0, 29.1, 28.4 |
| CPU for them, µs | 1,202, 1,267, 1,152 | 1,226, 1,308, 1,192 | 1,972, 1,956, 1,862 | 3,385, 1,836, 1,907 | 2,345, 2,278, 2,352 |
| The deciding thread, % busy | 50, 51, 50 | 51, 52, 52 | 73, 72, 74 | 62, 76, 75 | 48, 47, 48 |

† With a third of the machine taken away, the hub did half of what was offered, and 1,384 operations failed or never started.

**Calling workers in from 60% loses.** It frees a third of the deciding thread, as [we had guessed](../decisions/five-trials-for-a-full-primary.md). But in its one undisturbed run a move's p50 is a fifth longer,
the busiest item falls behind, and a write costs a fifth more CPU. The default stays at 85.

## Overload

Each row is one run of `scripts/drill overload --stages STAGE`, on all 32 cores. Cells give the writes a second at twice and at four times capacity. The job counted no errors. The drill does not print stolen time.

| | Round | Capacity | 500 clients | 4,000 | 16,000 | Worst over best (target 95%) |
|---|--:|--:|--:|--:|--:|--:|
| `full_primary`, new | 1 | 6,451 | 5,538; 5,158 | 4,891; 4,122 | 2,443; 2,650 | **38%** |
| | 3 | 6,005 | 4,841; 5,565 | 4,894; 4,782 | 3,751; 4,202 | **63%** |
| `full_router`, new | 1 | 11,354 | 12,086; 11,106 | 9,411; 9,767 | 8,666; 8,717 | 72% |
| | 2 | 10,890 | 10,316; 9,503 | 8,012; 7,010 | 8,004; 7,861 | 64% |
| | 3 | 11,300 | 11,730; 11,639 | 9,058; 8,776 | 9,317; 8,510 | 73% |
| `full_router`, old | 3 | 11,608 | 11,510; 11,451 | 9,172; 9,072 | 8,984; 9,125 | 77% |

The 38% that a full router once showed on a crowded machine did not recur. All of these are below [the earlier 83 and 81%](../decisions/a-gate-for-rushes-and-jitter.md), which were single runs on ten cores, at lower capacities.
The primary's 38% came just before the host's worst minutes, which may or may not explain it. The old build did not run that stage there. Afterwards each ran it once on another machine, at a load of 11 to 15, with `--crowds 500 16000`: **the new build did 66%, and the old 42%.** So we see no regression, and the earlier 83% was a good run.

Not measured: sixty groups, `contended`, sharded MongoDB, the slice's `router`, longer round trips, and twice the peak.
