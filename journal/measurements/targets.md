# The targets, and where each stands

*2027-01-10 · performance · current*

"Before" is 35824320, which had no work on speed since 6f5f76c9. [The slice's](../decisions/the-slice.md) rows are three alternating runs of release builds without a profile, on 32 cores.
The other rows' pages give their methods, and most are single runs of a `quick` build on a crowded machine.

| | Target | Now | Before |
|---|--:|--:|--:|
| Writes a second on 60 groups, through a stock driver | 70,000 | not run | [62,000 to 66,000, falling behind](where-the-time-goes.md) |
| A move's p99 there | 25 ms | not run | 99 s |
| Slice at the peak, 1 ms: a move's p50, ms | 12 | 17.3 to 18.2 | 18.2 to 24.2 |
| Its p99 | 17 | 27 to 90 | 29 to 322 |
| A hub's slice at the peak: p99, ms | 25 | 62 to 651 | 741 to 2,474 |
| Its deciding thread | half as busy | 56 to 64% | 61 to 65% |
| Packets for a write and its read, at 1 ms | 19 | 16.9 to 17.1 | 22.9 to 24.1 |
| A plain update's p50 there, ms | | 9.4 | 7.5 |
| The busiest item's capacity, moves a second | 450 | not measured again | 176 to 197 |
| One group, over an unsharded MongoDB | 4 times | [1.4 to 1.6](../decisions/claiming-writes.md) | 1.2 to 1.5 |
| [Work done under overload](../decisions/the-gate.md), against the best rate | 95% | 69 to 100% | |
| Reruns for each move that reads and then writes; p99 over p50 | 0.02; 3 | 0.07 to 0.29; 1.8 | 0.97 |
| Moves' share of the writes beside a full hub | 14% | 16% | |
| Other items' p99 beside an overloaded one, over their usual | 1.25 | 2.3 | |
| Writes that the backlog's script ends owing, in seconds' worth | under 2 | 0.2 to 2.3 | it did not drain |
| [Bytes that stay for each write](../decisions/packing-the-ledger.md) | under 4 | 1.72 | 4.23 |
| [Events a second to the archive](../decisions/change-feeds.md), with two processes | 300,000 | 208,000 to 328,000 | 163,000 to 227,000 |
| [To a stream with `updateLookup`](../decisions/lookups-in-batches.md) | 150,000 | 46,000 to 50,000 | 9,000 to 10,000 |
| [Forming 60 groups](../decisions/forming-from-a-topology.md) | one step | one, of 19 s | 183 files and 60 commands |
| 300 transactions on one document, with a default pool | 3 s | 2.1 to 2.2 | 2.0 to 2.3 |
| `make demo` on a new machine | 6 min | not timed | its build took 5.5 and 6.7 min |
| Open scripts of bugs, apart from limits | 5 | 7 | 9 |

The move and the busiest item, the long jobs, unique indexes, changing a shard key and the standby have not been begun.
