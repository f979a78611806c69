# A short trial at full size

*2027-01-08 · speed · record*

## The questions

Sixty groups as processes on 32 cores carry about a tenth of the peak, so one machine cannot answer these.

1. With reservations, anchors and freshness from the touched groups, what is a move's p99 at 70,000 writes a second, with even items and with the busiest at its true rate?
2. What binds first when the rate is raised: the busiest item, the hubs' deciding threads, or the routers?
3. Does any cost still grow with the cluster, now that each router holds links to sixty busy groups?
4. What do a silent primary and a paused zone cost at the peak?

The smallest cluster that has held this rate is [the earlier runs'](scale.md): 84 machines of four cores, of which the kernels counted 144 cores busy.

## The machines

Sixty held three nodes each, with `cache_mib=128`, and 24 a router with two threads and a generator. The four slowest of 88, by a loop of arithmetic, were left out.
The build was the release build of `525a3c30`. Every figure is from one run of 15 to 95 s. **No run gave a wrong answer, and every audit was clean.**

**The hosts were far more crowded than in the earlier runs**, and took up to a third of some machines' time. At rest, the median round trip was 1.1 ms from the best machine and 4.0 from the worst.
Under load it was 1.3 to 1.6 from a good one, and 3 to 17 from two of the routers', with a p99 of 12 to 52. So nothing here can be set beside the target, and the last release ran as a control.

## Results

| Even items | Writes a second | Update p50, ms | Move p50 | Move p99 | The median generator's | Servers' cores |
|---|--:|--:|--:|--:|--:|--:|
| `f7cc7526`, Go driver | 7,000 | 12.5 | 43 | 136 | 100 | 24.7 |
| Now | 7,000 | 5.6 | 31 | 120 | 66 | 15.6 |
| `f7cc7526` | 35,000 | 35 | 138 | 635 | 317 | 46.3 |
| Now, twice | 35,000 | 11.5; 9.6 | 63; 52 | 453; 766 | 190; 141 | 37.3; 35.3 |
| Now | **67,300 of 70,000** | 39 | 487 | **53 s** | 32 s | 64.1 |
| Now, `waybill bench` | 69,800 | 14.4 | 97 | 686 | | |

With the busiest item at its true rate, the Go driver made 65,300 and fell further behind. 28,767 operations failed or never started with even items, and 93,659 with the busiest.

1. **The peak was not held through the stock driver**, so the p99 is unanswered, and the rate was not raised.
2. **Two things bound at once.** Each router's threads ran or waited for a processor 80 to 100% of the time, beside a generator and the network's tunnel. And the three hubs' deciding threads were 77 to 86% busy,
   and waited for the rest, with 4,000 statements and 4,600 pages a second. An ordinary primary's was 45% busy.
3. **Packets no longer grow with the groups, but there are too many.** For a write and its read, routers sent nodes 6.4 with data, where the last release sent 14.0. Only 2.5 are statements and pages. Half of a router's time is the kernel's.
4. At 50,000 writes a second, a paused primary's group took no write for 0.67 s, and a paused zone's twenty for 1.07 s. Nothing failed. But five gaps as long came with no fault, so the p99 beside them says nothing.

**Once behind, it stayed behind.** There were 5,270 aborts a second for 8,060 commits, against 16 at half the rate: 2,890 wounds, and 2,450 lapsed read locks.
A snapshot read is not urgent, so it waited a second at its hub, and its other groups were then read again, 10,900 times a second. On two hubs, testing reads against prepared writes took up to a tenth of the thread.

## Wrong guesses

- That a loop of arithmetic finds the bad machines. The fastest by that test had a round trip of 4 ms at a tenth of the peak. Choose by round trips, and by stolen time under load, and start a third more than are needed.
- That the collapse was a fault of the new commit path. The control is slower at the median by 1.4 to 2.7 times.
- That pages which were read again had caused it. At half the rate there were 16 to 28 a second, so they followed the hubs' backlog.
