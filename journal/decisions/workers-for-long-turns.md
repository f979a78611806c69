# Calling workers in only when turns are long: not yet shipped

*2027-01-08 · speed · current*

**Problem.** Five groups flat out had fallen from 1.25 times the last release's writes per CPU-second to 0.99. [Hurried entries](hurrying-every-round.md) explained only a part.
We profiled today's build and an earlier one on a shared machine. Routers had not grown dearer: 396 µs a write then, and 369 now. Primaries had gone from 464 to 707, of which workers and the links' thread took 372, to spare the deciding thread 86.

**A busy thread is not a full one**, as [routers had shown](threads-follow-the-load.md). A primary reaches 85% with turns of a request or two, and would take more load by making them fuller.
Hurried entries added turns, and took it past that mark. Once in, workers stayed, because the cost of crossing to them counted as load.

## Options

Each column gives the mean turn from which workers are called in, and then the load, in threads, down to which they are kept. Runs were of 3 s, three times in turn, with thin LTO on 32 AMD EPYC cores.
The third round is left out: the host took up to 43% of its CPU time, and a different share of each column's. `0f0e6623` has the code.

| | Any; 0.72 (ships) | 200 µs; 0.72 | **400 µs; 1.02** | 800 µs; 1.28 | No workers |
|---|--:|--:|--:|--:|--:|
| Five groups flat out: writes/s | 14,095, 14,896 | 15,753, 15,654 | 16,006, 16,248 | 15,794, 16,087 | 15,965, 15,987 |
| Per CPU-second | 1,313, 1,469 | 1,545, 1,693 | 1,629, 1,634 | 1,709, 1,722 | 1,728, 1,735 |
| `hot`: moves/s | 5,055, 5,054 | 5,026, 4,974 | 5,327, 5,415 | 5,450, 5,412 | 5,489, 5,566 |
| One group, 128 clients: writes/s | 11,479, 10,870 | 11,013, 11,367 | 10,905, 11,238 | 9,546, 9,985 | 9,757, 9,959 |
| Per CPU-second | 2,867, 2,797 | 2,763, 2,883 | 2,813, 2,867 | 3,418, 3,600 | 3,456, 3,617 |
| 512 clients: writes/s | 18,390, 19,299 | 18,190, 18,307 | 18,585, 18,244 | 17,836, 19,259 | 12,759, 12,159 |
| Four times its cache: writes/s | 20,786, 21,885 | 19,220, 21,335 | 21,647, 21,627 | 20,277, 20,983 | 10,090, 9,737 |
| The busiest item's p99 in ms, with processes 1.4 ms apart | 279, 182 | 232, 260 | 227, 252 | 264, 204 | 232, 256 |

**The third is best,** as the strictest that costs one group no throughput. `6589c02e` builds it, and also keeps workers down to 0.72 while turns stay long, or a thread full of work that cannot be drafted would call them in and let them go ten times a second.
**It was ready too late for the release's last check, and has not shipped.** With `539d8fdc` it [gains 10 to 12% on five groups in a release build](../measurements/release-builds-side-by-side.md#two-changes-that-did-not-ship), mostly in the backups, so there this rule's part is the smaller.
The unit tests of `node` and `server` and the workers' tests pass with both. The simulator's seeds have not been run on them.

The busiest item is alike in every column, so workers do nothing for it here.

**Routers were left alone.** In a release build flat out, sleeping and waking are 17% of their samples, and copies 5%, of which no caller has over 0.7%. No small change would show.
