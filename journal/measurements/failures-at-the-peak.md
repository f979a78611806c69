# Failures at the full peak

*2027-01-04 · testing · record*

**Problem.** The three drills had never run on separate machines at 70,000 writes a second, and the last faults at that size were on a build
that was behind before the first of them. Since then we had changed how [silent](../decisions/silent-primaries.md) and [slow](../decisions/grey-failures.md) members are
replaced, and measured that only on six groups. [docs/scale.md](scale.md#failures-at-the-peak) has the new figures. Each is from one run, and none was repeated to get a better one.

| | Before | Now, with even items |
|---|---|---|
| The load that the faults ran beside | 49,000; at 70,000 it averaged 57,300 | 70,000 |
| A primary is lost: its group's gap | 1.2 to 1.5 s | 0.6 to 0.7 s |
| Moves that avoid it, p99 | 58 to 70 ms | 27 to 36 ms |
| A slow disk keeps its primary for | 13 s | 2.7 s |
| A 3 s pause of a zone | not recovered after 45 s | recovered as it ended; after 33 s at the busiest item's true rate |

Not all of that is ours. The earlier run had the busiest item at its true rate, and round trips of 2 ms where these had 1.2.

## What a rehearsal on twelve machines found

**The partition drill failed twice, and the drill was wrong.** It said that a primary without a majority had acknowledged a write. On a fleet it
waits for a person to make the cut, and took 0.2 s without a change in the primary's applied index as the sign. But six seconds after the first cut
had healed, [spreading](sixty-groups.md#bugs-that-only-this-size-showed) moved the lead away. The drill was then watching a backup, which applies entries only every 0.2 s,
and its writes went to a primary that nobody had cut off. The second time the logs showed this; the first time we saw only that the member had become a backup.
We first blamed a stalled store. The drill now watches the majority-committed index, only through prompt answers, and asks for another cut if the term
changes before it has sent anything. What it requires of the cluster is as it was.

**A handover for balance held up moves for 150 ms.** The primary turns new transactions away and waits for its open ones. One of those can be waiting, in
another group, for a lock held by a transaction that was turned away, and we take it that only the wound after 100 ms ended that. A router now reports a
statement that is turned away as stranded, so that any waiter may take its locks at once (`a210917`). On nine groups the second of a handover had a
p99 of 260 and 290 ms before, and 60 to 160 after; the later run had a busier item, so that is not a clean comparison.

**A slow disk kept its primary for 3.1 s.** It now goes after 2 s spent in slow syncs, not 2.5 (`b886933`). A backup says that its own disk is slow after 1 s, so members
that share a disk still hear it of each other first.

## Gaps with no fault

Earlier runs had three gaps of 1.0 to 1.6 s that we could not explain. `fleet.py` now records each machine's stolen time, and when a thread on each processor
wakes 60 ms late. In 35 minutes on 84 machines there was no such gap, and every election followed a fault or a handover. So **the old three are not explained, only not seen again**.

The record did explain the slow stretches. With even items, the p99 was over 100 ms for most of a minute while one router's host took 38% of its machine; that
generator's p99 was 213 ms, and the others' 23 to 34. Two milder stretches went with 24% and 9%. At the true rate, each of the eight slow stretches that we looked at had a host taking 5 to 25%
of some machine, and it was usually the busiest item's generator that fell behind. That item has so little to spare that 10% is enough.

## What is still missed

**A silent primary costs 0.6 to 0.7 s.** The successor is elected after 0.4 s and opens its shard in a millisecond. In five of six trials its thread then spent 100 to 170 ms in one or two turns, on
the first of some 1,400 waiting requests.

- We guessed that 48 router threads each resending 64 requests at once was too much. Resending four at once changed nothing: 0.63 to 0.68 s, against 0.58 to 0.75.
- We guessed at reads from disk, but few requests missed.
- One machine does not show it. With 24 or 46 routers, the first write came after 0.42 to 0.43 s.

We have no profile of that turn on the fleet, and would take one next.

**A primary that routers reach and its backups do not costs 1.2 to 1.7 s**, since it goes on answering pings and nobody complains of it. It could tell routers that it has lost its majority.

**When every group stops, the backlog drains too slowly.**

- After two zones paused for 3 s at the true rate, the p99 stayed at 20 s or more for as long as we watched. In a second run it reached 23 s, and fell by about 0.6 s in each second. Three primaries' threads were 80 to 92% busy,
  with no cost above 7%; we take them to be the hub warehouses'. With even items the same pause drained in 9 s.
- After every node had lost power, 40 of the 61 primaries were elected in one zone. Spreading moved almost none until the backlog had gone, because a handover for balance is called off when it holds up many transactions. So the cluster
  was least even when it most needed its capacity. Members could prefer, in a first election, the one whose turn it is.
- Throughput then sank from 105,000 to 56,000, and jumped back 60 s after routers had begun to refuse requests. That suggests one of our 60 s limits, on an open transaction or a stalled client. We did not find which.
- A router that reaches no group [sends its clients elsewhere](../decisions/grey-failures.md#a-router-that-is-cut-off). When the nodes are all down every router does, so operations fail that used to wait: 189,000 in the run with even items.
  The generators also open connections to every other router, and some routers ran out of files. A router cannot tell this from its own link failing, unless it asks other routers.
