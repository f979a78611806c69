# One round to commit, against a logged decision

*2027-01-04 · transactions · superseded by [a second round](ratify-every-commit.md)*

**Problem.** A commit is answered as soon as every group's prepare is on a majority. Nobody records a decision, so
nobody may abort while a vote is missing: if one group pauses, the others keep their locks until it has elected. A
coordinator that logs its decision needs a second round, but can give up on a late vote.

**The rival** is `29ca097`, removed in `c441be4`. After the votes, the router sends the decision to the first group on the
list, where the first decision logged stands; usually that group's commit record is the decision, so it takes no extra
message. Only that router proposes a commit, so until then it may abort without logging anything, and does so when a
group has been silent for 20 ms. Every audit was clean, and the simulator's seeds broke no promise. The tests that spell
out the one round fail at that commit, and were not rewritten.

All figures are from 8-core virtual machines, each running five groups and the load generator. Runs were 6 to 9 s
unless noted, made alternately, and every run is shown.

| In calm | | Move p50, ms | Move p99, ms | Writes per CPU-second |
|---|---|---|---|---|
| Main job, 3,000/s | one round | 1.7, 2.1, 2.2 | 5.4, 5.2, 7.7 | 1,410, 1,205, 1,196 |
| | logged | 2.2, 2.6, 2.7 | 4.9, 6.3, 8.1 | 1,379, 1,182, 1,213 |
| Main job, 12,000/s | one round | 4.7, 5.0, 5.2 | 40, 14, 35 | 2,729, 2,658, 2,619 |
| | logged | 9.0, 7.8, 6.3 | 54, 72, 50 | 2,577, 2,668, 2,604 |
| `hot`, 64 clients | one round | 6.0, 5.9, 5.8 | 14, 14, 14 | 2,040, 2,006, 2,035 |
| | logged | 6.6, 6.8, 7.4 | 15, 17, 21 | 1,783, 1,717, 1,635 |

The gate allows 1% of the moves that avoid a failed group to take over 50 ms, in 30 s. "Late" below is that share,
counting the seconds that a short run lacks as having none.

| A primary fails | One round | Logged |
|---|---|---|
| SIGKILL at 12,000/s: p99 of avoiding moves over the next 4 s, ms | 19, 48, 58 | 39, 37, 53 |
| SIGSTOP at 12,000/s, connections already open: late | 1.6, 0.03, 1.4% | 1.3, 1.3, 0.2% |
| SIGSTOP during `hot`: runs in which the hot document was stuck until the election | 4 of 7 | 3 of 7 |

**Chosen: one round.** It is faster in calm, passes 12 to 31% more `hot` moves (10,100 a second against 8,500), and we
could not tell the two apart in a failure. We had expected the rival to win there. But it still blocks when the paused
group is the one that logs the decision, and on the main job blocked prepares turned out to be a small part of the
harm. We did not measure with delay between replicas, where the second round can only cost more.

## What a paused primary did to moves that avoid it

Their p99 was 200 to 700 ms over the next seconds, in both designs. Plotting them by when they were due showed four causes.

1. **Open transactions kept their locks** while they waited for the paused group. They could be wounded by anyone only
   after 150 ms, since pings take most of a second to fail. Now a group that has been asked something and said nothing
   for 15 ms and two round trips counts as silent: those that wait for it are stranded at once, and no commit that
   needs it is prepared until it answers. So is one queued behind a prepare that is 100 ms old. In the pause itself, the
   worst 200 ms of each of three runs had a p90 of 83, 77 and 158 ms before, and 9, 9 and 13 ms after.
2. **The new primary got its whole backlog at once**, and with the reruns that slowed everything for a third of a second:
   the median avoiding move took 66 to 223 ms. A router now spreads a backlog over as much as 2 s, while new requests and
   decisions go straight through. The moves that did need the group pay for it: the p99 of all moves rose by 0.1 to 0.5 s.
3. **The client's pool.** Each request that waits for the election holds a connection, so the client opens thousands,
   two at a time as drivers do, and all its work queues for them. At 12,000 a second this was the largest cause.
   An application should keep enough connections open (`minPoolSize`); `waybill bench --full-pool` does. Routers now
   reserve their table of descriptors at the start, since growing it can stall `accept`; we did not measure that alone.
4. **A prepare in doubt** holds its documents until the election. It remains. It is a few moves on the main job, but
   on `hot` it catches the hot document in most runs, and then a tenth or more of the moves wait out the pause.

| SIGSTOP, runs of 34 s, each setting in turn | p99 of avoiding moves over 30 s (the gate is 50 ms) |
|---|---|
| 8,400/s, before (run afterwards, not alternately) | 34, 38, **67** |
| 8,400/s, after | 23, 17, 22 |
| 8,400/s, after, connections already open | 15, 14, 15 |
| 12,000/s, after | **363, 292, 88** |
| 12,000/s, after, connections already open | **57, 67, 58** |

12,000 a second is above what the gate calls peak, since that machine's p99 in calm is often over 25 ms there; 8,400 is
70% of it. We did not search for the exact peak. Some runs at 12,000 also had a few hundred milliseconds during the pause in
which every move was slow, and we did not find out why.

**A fix that failed.** An increment that joins a stuck one commits, and then keeps its other locks in that group until
its turn. So we turned increments away from a stuck document. On `hot` that replaced a pause by a collapse: thousands
queued, and the backlog took 2 to 6 s to clear, and once, under the rival, 51 s with 2,539 failures. It was
taken out again. The runs that compare the two designs had it in, as did those at 12,000 a second in the last table.

## Later

One round could not survive the loss of a whole group without wrong answers, so [a second was added](ratify-every-commit.md). It logs no decision: the votes still are that.
