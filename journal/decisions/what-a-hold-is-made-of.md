# What a hold is made of, and why the busiest item is no faster

*2027-01-10 · transactions · current*

**Problem.** The busiest item passes about 195 moves a second on [the slice](the-slice.md), and the target is 450. A move's median is 17 to 18 ms there, and the target is 12.
**Both are missed, and nothing here changed either.** This page says where the time goes, and what was tried. The trace, the rules and the small model are in the commit "shard: trace holds, and try rules for the busiest item's queues".

## One move

The slice at the peak, with a `quick` build and a measured round trip R of 1.2 ms. It is one run of 3 s, the only one of three from which the host stole nothing. The floor is reasoned.

| The median move, ms | Floor | Measured | Hurried entries 0.4 ms apart, in place of 1 | 0.2 ms |
|---|--:|--:|--:|--:|
| The pallet, with the claim | 2.4 | 4.2 | 4.1 | 4.2 |
| The stock | 2.4 | 3.3 | 3.9 | 4.3 |
| The rest | 1.8 | 2.8 | 3.0 | 3.3 |
| The commit | 4.8 | 8.1 | 8.0 | 8.5 |
| **The whole** | **11.4** | **18.7** | **19.3** | **20.6** |
| Log entries for each write; CPU, µs | | 0.89; 1,873 | 1.33; 2,100 | 1.29; 2,172 |

**We had expected pacing to be half of the excess, and it is none.** Nodes already have a fine timer. More entries only fill the processors, so the ration stays.
On a small cluster at 315 moves a second, three pairs of runs with gaps of 1 and 0.25 ms had rounds of 3.0, 2.9 and 2.7 R, against 2.9, 2.9 and 2.6. Nearly idle, a round still took 2.6 R and a statement 1.45.
So the excess is 0.2 to 0.35 ms at every hop, idle or not. We take that to be waking a process in a virtual machine, and did not measure it apart. It falls only with the cost of a request.
A fresh read that waits for an entry to confirm its primary is no part of a move, and was left as it is.

## One hold

Primaries logged every request and lock of a backlogged item, in real processes with R at 1.13 ms and little other load. These are means of one run, in ms. Three others came to 14.3, 17.1 and 15.2.

| A move that reads both stock documents | Floor | Measured |
|---|--:|--:|
| From its second lock to its prepare: two updates that the router answers, and one or two other statements | 2.8 | 6.9 |
| Its vote waits for a write that it follows | 0 | 0.3 |
| To the pre-commit | 2.3 | 3.3 |
| To the decision, and its turn | 2.3 | 3.7 |
| **In all** | **7.4** | **14.2** |

A move that reads one, or uses `findOneAndUpdate`, holds it for a statement more, and waits for its destination. On the slice that came to 24 ms, with the trace on and entries 0.25 ms apart. No lock is taken before the statement that needs it.

| A backlogged document's time | On that slice | Simulated, at 1.5 ms |
|---|--:|--:|
| Held alone, and running statements | 40% | 35% |
| The same, waiting for the other document | 9% | 11% |
| The same, prepared | 24% | 24% |
| Shared by increments: running; waiting; prepared | 13; 4; 10% | 10; 9; 10% |
| Free | 1% | 0% |

In the simulator a third of those who hold a document alone also spend a round trip on moving their snapshot, which is 3% of all holds' time.

**The ceiling.** A small model of the five documents has the same queues and wounds, free computing, and no snapshots to move. It passes 530 moves in 1,000 round trips, and the real cores in the simulator pass 390 to 430.
At the slice's 1.2 to 1.3 ms that is 410 to 440 a second, with no time at all for any process. So 450 needs a shorter path. With [the primaries in the routers' zone](preferring-a-zone.md) the simulator passes 448 of 450.

## What was tried

In that model, one run each:

| | Moves in 1,000 round trips |
|---|--:|
| As it is | 530 |
| Wounding after 1.5, 3 or 12 round trips, in place of 6 | 532, 503, 493 |
| Finding deadlocks exactly, beside those wounds; in place of them | 528; 426 |
| An increment follows a holder that is still open | 529 |
| A read of two documents takes them in order | 462 |
| No more than three open holders | 414 |
| The next reader's router hears the pre-commits itself, which saves a round trip | 584 |

In the simulator, 1.5 ms apart, with syncs of 0.2 ms and two pairs of the documents sharing groups, as the Go job's often do. One run each:

| | Passes | Reruns |
|---|--:|--:|
| As it is, in two runs; with every document in a group of its own | 269, 268; 288 | 142, 98%; 27% |
| A read of two documents in one group keeps its place while one is prepared. The rows below have this | 267, 271 | 84, 104% |
| No head start for a read; a longer one for a write; for increments alone | 273; 275; 262 | 93; 127; 86% |
| Increments are wounded three times later | 262 | 140% |
| No read wounds increments | 240 | 104% |
| A head start for those that share a document, to whom a read gives way | 257 | 91% |
| Both of the last two; and nobody else wounds increments either | 230; 165 | 73; 146% |

The second row looked like a plain defect in the trace: the reader lost its place, increments took the document, and it wounded them all. But in four pairs of real runs it passed 255, 209, 207 and 231, against 234, 207, 238 and 225,
with no fewer reruns. So it was removed with the rest. **Most reruns under a backlog are of increments** that have one document and wait for the other. Sparing them costs more than it saves, since they hold the document meanwhile.

## Not built

- **Handing the lock on at the pre-commit.** Every move that needs a stock document alone is *shown* it, and a commit that anyone has seen must outlive the loss of any of its groups. So none may be answered before all have pre-committed,
  and the safe form would serve only writers that are shown nothing. On this item those are all increments, which [follow already](handing-on-sooner.md). The form in which the reader's router hears the pre-commits is the model's last row:
  a tenth more, for a new state of a lock and about eight more packets a move. It was not modelled for safety.
- **Letting a writer pass increments that wait elsewhere,** so that they follow it and need no rerun. It could win at most their 4 to 9% of a document's time, and most of the reruns. Their votes would then wait for an open transaction, which can deadlock.
- **Renewing a lease with the notice,** for the 3% above.

## The collapse at full size was a cap

[There](../measurements/first-two-runs-at-full-size.md) the item kept up with 19 moves a second and fell behind at 95, with "a round trip of 4.9 ms". But that was the median of all machines.
One generator has all of an item's moves, and [its machine](../measurements/performance/35824320-at-full-size.txt) had a round trip of **29 ms** in that run, with 43% of its time stolen.

| Simulated round trip | 1 ms | 16 ms | 5 ms, and 2% of messages up to twelve round trips late | 16 ms, likewise |
|---|--:|--:|--:|--:|
| Moves a second | 392 | 26 | 67 | 17 |
| In 1,000 round trips | 392 | 416 | 335 | 272 |

So no fixed time limit makes it collapse as the path grows, and 29 ms allows 9 to 14 a second. A long tail takes up to a third, since each round waits for its slowest group.

## `hot`

It had become 6% slower. On eight cores it is as fast as 0.4.0 while each router uses one thread: 2,344 and 2,493 moves a second against 2,293 and 2,488, and 1,784 against 2,006 in a disturbed pair.
A second thread costs a router 12 to 22% more CPU for each move, and the newer build took one up in five runs of six, where 0.4.0 did in one. That is the likely cause. Why it does so was not traced.
