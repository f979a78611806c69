# Handing a busy document on sooner

*2027-01-08 · transactions · current*

**Problem.** With [two rounds](ratify-every-commit.md), the busiest item's p99 is about 80 ms at round trips of 1 ms, and at 2 ms it barely passes its 189 moves a second.
Figures are from `waybill-sim --busy-item`, at 1 ms unless they say otherwise. A trace shows where the time goes from one reader of a stock document to the next:

| | One-way trips | Syncs in turn | About, ms |
|---|--:|--:|--:|
| The reader's other statements | 4 to 6 | | 4 |
| The votes: the slowest of its groups | 4 | 1 | 2.9 |
| The pre-commits | 4 | 1 | 2.8 |
| The decision, and the next grant | 2 | | 1.2 |

Its client's reply waits for the same two rounds and nothing else. The claim is a third, beside the first statement and before any busy document is locked.

**Chosen: an increment votes as soon as the write ahead of it is pre-committed.** It used to wait for the decision, but it needs only that write's commit time, so as to come later. It is shown nothing, and holds on either outcome, so
it may be acknowledged first, and a loss may still abort the write. It becomes a version only after the write's decision. A successor takes both over.

| | Before | After |
|---|--:|--:|
| p50 at 189 a second, three seeds, ms | 15.9, 16.2, 15.9 | 15.1, 15.1, 15.0 |
| p99 | 80, 77, 80 | 77, 73, 72 |
| Passes, of 450 a second | 321 | 332 |
| p50 at 2 ms, where it is just behind | 506 | 304 |

We had expected three times that. The worst waits are behind runs of readers, which this does not touch. A vote that waited for nothing at all, which is unsafe, gave 15.0 and 74, so no more is to be had for increments.

The model `escrow` breaks without either of its two new rules, and the simulator's counters catch both. A third was found only by reading: a filter can match what the write and the increment make together, and neither alone.
`precommitted.rs`, among the router's tests, has that story, and the loss of each group.

## Tried, and left as it was

| At 189 a second | p50 | p99 | |
|---|--:|--:|---|
| Five times as many hurried entries | 15.1, 15.2, 15.0 | 66, 92, 66 | Within the noise |
| That, and priority batches of 16 ms in place of 128 | 16.1, 16.4 | 61, 67 | The item is 1.8% of moves, so its median decides their p99 |
| That, and wounds after 2 ms | 15.8, 15.5 | 61, 62 | Half as many reruns again |

## Not built

A reader is shown the document, so it cannot be answered until every group has pre-committed. Running its statement sooner, and holding the reply, saves nothing. Two ways remain, each worth about 1 ms of 11 by arithmetic.

- **The reader's router asks the writer's groups itself**, having been sent the document at the pre-commit. The lock needs an heir, whose later statements, lapses and wounds are all new cases. `findAndModify` would gain nothing.
- **Backups answer routers.** But only the primary knows which backup's disk still counts, while a member is being replaced.

So 25 ms for the item's own p99 is out of reach with two rounds. With the primaries in the routers' zone it is 35 ms, and the median 10.8.

## Two costs of a primary's thread

- **Claims** read their session's row from the store each time, which was most of their 11%. Recent rows are now cached. Their five requests stay: fewer [widened two known issues](../reviews/check-of-the-commit-path.md),
  and dropping two of the replies would make each first statement wait for the slowest of three, in place of the third of five.
- **A read that names no one document** tested its filter on every prepared write, which was a tenth of a hub's thread once it was behind. Each such write now has a Bloom filter of its top-level fields, made when first needed.
  An index of prepared writes would avoid the walk too, but would need keeping for every index and every increment.

Neither saving was timed by itself.
