# Patience that grows when commits are slow

*2027-01-08 · transactions · current*

**Problem.** Once [the trial at full size](../measurements/trial-at-full-size.md) had fallen behind, 5,270 transactions a second were aborted for 8,000 that committed, even with even items. Their reruns kept it behind.

Every limit on a slow holder of locks was fixed, and chosen for round trips of a millisecond. Overload makes each round trip long, so the simulator can stand in for it:
`waybill-sim --busy-item 100 --items 40 --clients 100 --round-trip-us 60000`. Each row is one run, and changes only what it names.

| Limit raised | Moves/s | p50, ms | Reruns for 100 moves |
|---|--:|--:|--:|
| None | 72 | 3,185 | 61 |
| Anyone may wound a waiting holder: 0.1 to 1 s | 71 | 3,436 | 62 |
| A read's lock lapses: 0.1 to 1 s | 78 | 2,694 | 49 |
| A router calls a slow request stalled: 50 to 300 ms | 78 | 2,443 | 48 |
| An older waiter may wound: 5 to 200 ms | 74 | 2,441 | 45 |
| A prepare counts as stuck, and strands its queue: 0.1 to 1 s | 79 | 1,618 | 33 |
| All five | 94 | 710 | 2.5 |
| **Chosen: the primary's four follow the time that votes take** | 93 | 753 | 3.8 |

We had guessed that the first was the cause. No one of them is: a holder that one limit spares is taken by the next.

**How.** Each primary keeps a running upper quartile of the time from a prepare to its pre-commit (`shard/src/txn/patience.rs`). An older waiter wounds after that long, and the other limits are eight times it.
None goes below what it was, or above a second, and all fall back after a second with no votes. So the longer ones do not move until votes take 12 ms, and [have done so for 250 ms](../reviews/check-of-earlier-votes.md). With round trips of 2 and 4 ms the busiest item passes 185 and 138 moves a second, against 185 and 137.

| Option | Why not |
|---|---|
| Longer fixed limits | They keep an election from spreading, and [break standstills](next-in-line.md) on a busy item. |
| Follow a transaction's whole time | That includes its waits for locks and its client's pauses, so a queue would raise its own limits. |
| Twice as long before an older waiter wounds | 128 moves a second at 4 ms. |

A holder that waits for a silent group still loses its locks at once. One that waits for a group which is only slow now keeps them longer, if over a quarter of the commits here need that group.
None of this has been run under a real overload.
