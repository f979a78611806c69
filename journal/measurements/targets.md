# The targets, and where each stands

*2027-01-10 · performance · current*

"Before" is 35824320, which had no work on speed since 6f5f76c9. The rows down to the crowded item's are from [release builds side by side](gate-links-and-riders-together.md), unless they link elsewhere.
Decisions then waited for other traffic, which has since been [switched off](../decisions/riders.md#decisions-no-longer-wait), so expect up to one packet more.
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
| The same at 3 ms | 14 | 14.4 to 14.5 | 23.6 to 23.9 |
| A plain update's p50 at 1 ms | | **9.3 to 9.8** | 7.5 to 9.6 |
| A hub at twice the peak: a move's p50 | a p99 of 25 ms | 3.2 to 5.0 s | 3.7 to 5.6 s |
| Five groups flat out: writes per CPU-second | 2,200 | 1,140 to 1,240 | 1,070 to 1,250 |
| `hot`: moves a second | no slower | **4,160 to 4,970** | 4,540 to 5,250 |
| The busiest item's capacity, moves a second | 450 | not measured again | [176 to 197](slice-baseline.md) |
| One group, over an unsharded MongoDB | 4 times | [1.4 to 1.6](../decisions/claiming-writes.md) | 1.2 to 1.5 |
| Work done under overload, against the best rate: a full primary; a full router (one run) | 95% | 64%; 76% | 70%; 62% |
| Twice the peak for 10 s drains in (one run) | 10 s | 5 s | not alike |
| Reruns for each move that reads and then writes; p99 over p50 | 0.02; 3 | 1.31; 1.7 | 1.22; 1.6 |
| Moves' share of the writes beside a full hub | 14% | 14.0% | 15.3% |
| Other items' p99 beside a crowded item, over their usual | 1.25 | 1.42 | 1.90 |
| Writes that [the backlog's script](../decisions/the-gate.md) ends owing, in seconds' worth | under 2 | 0.2 to 2.3 | it did not drain |
| [Bytes that stay for each write](../decisions/packing-the-ledger.md) | under 4 | 1.72 | 4.23 |
| [Events a second to the archive](../decisions/change-feeds.md), with two processes | 300,000 | 208,000 to 328,000 | 163,000 to 227,000 |
| [To a stream with `updateLookup`](../decisions/lookups-in-batches.md) | 150,000 | 46,000 to 50,000 | 9,000 to 10,000 |
| [Forming 60 groups](../decisions/forming-from-a-topology.md) | one step | one, of 19 s | 183 files and 60 commands |
| 300 transactions on one document, with a default pool | 3 s | 2.1 to 2.2 | 2.0 to 2.3 |
| `make demo` on a new machine | 6 min | not timed | its build took 5.5 and 6.7 min |
| Open scripts of bugs, apart from limits | 5 | 7 | 9 |

The move and the busiest item, the long jobs, unique indexes, changing a shard key and the standby have not been begun.
