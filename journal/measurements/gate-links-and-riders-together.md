# The gate, shared links and riders together, beside 35824320

*2027-01-10 · performance · record*

[The gate](../decisions/the-gate.md), [shared links](../decisions/shared-links.md) and [riders](../decisions/riders.md) had each been measured alone. Together they save 29% of the packets at 1 ms and 39% at 3 ms, and the median move is quicker on the slice.
**Plain reads and updates are up to a quarter slower there, and `hot` is 6% slower.** Most targets are missed.

**Method.** Both are release builds **without a profile**, on a virtual machine of 32 AMD EPYC cores. They took turns three times, under the newer commit's benchmarks and Go job. Cells list every run, in order, and times are in ms.
The new build is f8c23633, or ae073438 on a second such machine in rows marked †. Two later changes to the gate (dadd7920 and 7a104df3) were not measured.
A star marks a run from which the host stole a core or more, or 2% of the CPU. No answer was wrong, and every audit was clean.

## The slice at the peak

Each run is `python -m benchmarks.slice --parts PART --round-trip-ms MS --seconds 5`. The old build's packets load the delay lines more, so its measured round trips were often longer. Part of the moves' gain is that.

| Packets for a write and its read | Old | New | With `link_hold_percent=100` | Target |
|---|--:|--:|--:|--:|
| The router's, in `router`, at 1 ms | 19.4\*, 20.2, 20.6 | 14.5, 14.7, 14.5 | | |
| With the members', from `groups` | 22.9, 23.7, 24.1 | **16.9, 17.1, 16.9** | | 19: met |
| The router's at 3 ms† | 20.3, 20.2, 19.9 | 12.1, 12.0, 12.1 | 10.4, 10.5, 10.4 | |
| With the members', from `groups` at the default hold | 23.9, 23.8, 23.6 | **14.5, 14.4, 14.5** | 12.8, 12.9, 12.8 | 14: missed |

| Part | Build | Round trip | Move p50 | Move p99 | Update p50 | Read p50 |
|---|---|--:|--:|--:|--:|--:|
| `groups`, 1 ms | Old | 1.3, 1.2, 1.6\* | 18.9, 18.2, 24.2 | 61, 29, 322 | 7.8, 7.5, 9.6 | 4.1, 4.0, 5.2 |
| | New | 1.3, 1.2, 1.3 | 18.2, 17.4, 17.3 | 90, 27, 36 | 9.8, 9.4, 9.3 | 5.0, 4.7, 4.7 |
| | No hold | 1.5\*, 1.2, 1.3 | 21.4, 17.4, 17.3 | 194, 27, 24 | 9.5, 7.8, 7.8 | 4.8, 3.9, 3.9 |
| | A hold of 100% | 1.2, 1.2, 1.3 | 16.9, 17.4, 17.9 | 45, 39, 52 | 10.8, 10.9, 11.2 | 5.4, 5.5, 5.6 |
| `hub`, 1 ms | Old | 2.5\*, 1.7, 1.8 | 40.2, 31.2, 25.3 | 2,474, 1,401, 741 | 15.5, 12.5, 9.9 | 9.2, 7.0, 5.3 |
| | New | 1.4, 1.6, 1.3 | 22.1, 25.9, 21.2 | 63, 651, 62 | 11.1, 12.6, 10.7 | 5.7, 6.5, 5.6 |
| `router`, 1 ms | Old | 2.6\*, 1.9, 1.5 | 35.8, 23.0, 21.4 | 79, 45, 35 | 13.5, 8.8, 8.3 | 7.6, 4.8, 4.5 |
| | New | 1.3, 1.3, 1.2 | 17.7, 17.5, 17.0 | 36, 24, 29 | 9.1, 9.2, 8.8 | 4.5, 4.5, 4.4 |
| `groups`, 3 ms | Old | 3.3, 3.8, 3.5\* | 39.2, 40.4, 43.0 | 3,654, 3,424, 3,965 | 16.3, 16.8, 17.7 | 8.4, 8.7, 9.3 |
| | New | 3.3, 3.2, 3.3 | 36.1, 35.3, 38.1 | 2,802, 1,958, 2,884 | 20.0, 19.7, 20.9 | 10.0, 9.9, 10.5 |
| `hub`, 3 ms† | Old | 4.8\*, 5.5, 4.4 | 61.7, 57.9, 54.0 | 5,439, 5,014, 5,308 | 24.6, 23.0, 22.1 | 15.2, 13.1, 13.1 |
| | New | 3.8, 3.5, 3.7 | 50.7, 43.3, 45.8 | 4,227, 3,490, 3,621 | 24.1, 21.6, 22.5 | 12.2, 10.8, 11.5 |
| `router`, 3 ms† | Old | 5.0, 3.7, 4.0 | 57.9, 41.5, 44.8 | 115, 60, 63 | 23.2, 17.3, 18.7 | 12.0, 9.3, 9.9 |
| | New | 3.4, 3.2, 3.3 | 37.9, 36.6, 36.4 | 48, 47, 47 | 21.6, 20.9, 20.9 | 10.5, 10.2, 10.2 |
| | A hold of 100% | 3.3, 3.3, 3.3 | 37.6, 35.6, 36.4 | 48, 44, 49 | 23.0, 22.3, 22.5 | 10.9, 10.6, 10.6 |

**Holds do not slow the median move,** which shared-links.md had left unsettled. They are nearly all of what updates and reads lost. Whether they lengthen a move's p99 is not settled: it was 24 and 27 in the quiet runs without them, and 27 to 90 with them.
In `groups` at 1 ms, routers' packets were about 14.5 with no hold, 13.4 at 50% and 12.0 at 100%, against 18.0 before.

A move's targets of 12 and 17 ms are missed. At 3 ms the busiest item still passes only 95 to 111 of its 189 moves a second in `groups` (it was 86 to 101), and its backlog is the p99.
The hub's deciding thread was 60, 64 and 56% busy at 1 ms, against 64, 61 and 65%. It was to halve.

**A hub at twice the peak falls behind on both builds,**† with its deciding thread about 90% busy. The target is a p99 of 25 ms.

| | Old | New |
|---|--:|--:|
| Writes a second, of about 11,000 | 5,315, 5,684, 4,961 | 5,432, 5,819, 5,452 |
| Move p50 | 5,603, 3,686, 4,915 | 4,981, 3,162, 3,932 |
| Reruns | 10,029, 14,537, 12,569 | 9,279, 8,870, 9,478 |
| Operations that failed or never started | 10,663, 0, 299 | 6,034, 0, 0 |

## Flat out, with no delay

These ran as `benchmarks.headline` runs its cases, for 4 s, with the clients that are named.

| Writes a second | Old | New | New, with no hold |
|---|--:|--:|--:|
| Five groups, 256 clients | 16,341, 17,230, 16,623 | 12,770\*, 16,502, 16,344 | 13,952\*, 15,680, 16,173 |
| Again† | 15,035\*, 17,174, 16,394 | 15,146, 16,484, 15,940 | |
| The first, per CPU-second (target 2,200) | 1,187, 1,248, 1,209 | 1,148\*, 1,233, 1,225 | 1,144\*, 1,152, 1,228 |
| The second, likewise† | 1,070\*, 1,238, 1,187 | 1,138, 1,241, 1,176 | |
| One group, 256 clients | 13,364, 13,029, 12,734 | 12,489\*, 13,458, 13,850 | 12,447\*, 12,939, 13,464 |
| `hot`, 64 clients | 5,006, 5,033, 4,772 | 4,163\*, 4,965, 4,728 | |
| Again† | 4,536, 5,252, 5,011 | 4,330, 4,747, 4,645 | |
| Five groups, one client | 319, 309, 274 | 273, 327, 315 | |

Switching holds off gains nothing here, so they stay as they are. These became slower, and **none was traced to its cause**:

- `hot`, in all six pairs, by 1 to 10% in the five quiet ones. Its CPU for a move rose with it. It has only transactions, whose messages are not held.
- Five groups with 256 clients, by 2 to 4% in the four quiet pairs, at the same CPU for a write.
- One group's median move under 256 clients, from 24 or 25 ms to 28 to 30. Its updates went from 10 ms to 7 or 8.
- A lone client's p99 for a move, from 8.5, 9.0 and 10.8 ms to 10.9, 11.8 and 12.3. Each run has under 200 moves.

## The overload drill†

It ran **once** for each build, three stages at a time on ten cores each, so a difference of 15% may be chance. No stage had an error.

| | Old | New | Target |
|---|--:|--:|--:|
| A full primary: capacity, in writes a second | 2,892 | 4,142 | |
| At twice that, with 500; 4,000; 16,000 clients | 2,941; 2,644; 2,081 | 4,007; 3,168; 2,648 | |
| Its worst, at twice or four times, over its best | 70% | 64% | 95%: missed |
| A full router: capacity | 8,439 | 7,552 | |
| At twice that, likewise | 7,610; 6,420; 5,186 | 6,837; 6,239; 5,711 | |
| Its worst over its best | 62% | 76% | 95%: missed |
| Moves that read and then write one document: reruns for each | 1.22 | **1.31** | 0.02: missed |
| Their rate a second; p99 over p50 | 125; 1.6 | 156; 1.7 | 3: met |
| Moves' share beside a full group | 15.3% | 14.0% | 14%: just met |
| Their p50; reruns; pages read again for a snapshot | 1,171; 783; 1.16 | 3,178; 198; 0.002 | |
| A burst: the peak that the drill chose; seconds to drain | 3,005; 0 | 3,615; 5 | 10: met |
| Writes a second during it | 5,973, of 6,010 | 5,931, of 7,230 | |
| Other items' p99, usually; beside a crowded item | 54; 102 | 47; 66 | 1.25 times: missed, at 1.42 |
| The slowest transaction beside idle ones; beside a group that is down | 5.5; 7.5 | 5.6; 14.1 | 250: met |

**The 0.07 to 0.29 reruns of the-gate.md did not recur.** We do not know whether a later change or the conditions made the difference.
The two bursts are not alike, since only the new build's was over its router's capacity.

Not measured: the busiest item's capacity, recovery from a pause, MongoDB beside either build, and the other kinds of read.
