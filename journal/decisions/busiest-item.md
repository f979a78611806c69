# The busiest item: who goes first, and who need not wait

*2027-01-04 · transactions · current*

**Problem.** At 189 moves a second through one item's five stock documents, the Go job fell seconds behind and stayed there,
with 24,595 reruns in 20 s. A third of its moves read a stock level and write it back, and half of those read two at once.
[Deferred writes](deferred-writes.md) alone did not cure it: 7,460 reruns, and a p99 of 6 s.

Real runs were too slow and noisy to choose among a dozen settings. So `waybill-sim --busy-item 230,450` runs those moves
through the real cores in simulated time. Unless it says otherwise, this page has its figures: round trips of 1.4 ms, one
run of 8 or 10 s each. "Passes" is the rate under a backlog, with 450 offered. That is what matters, since any stall makes a backlog,
and an item that is calm at 300 may never catch up at 200.

These moves lacked the Go job's `findOneAndUpdate`, so the rates are too high: see [the next page](next-in-line.md).

| Each row adds to those above | Passes, moves/s | Reruns | p90 at 230 a second, ms |
|---|--:|--:|--:|
| Deferred writes and [leases](leases.md), with 378 offered | 216 | 70% | |
| A read that waits in one group gives way in another; wounds wait 10 ms; a head start of 2 s | 309 | 12% | 35 |
| Increments follow a prepared write (`802c638`) | 340 | 10% | 25 |
| 0.43 stock counts for each move; wounds wait 5 ms, and waiters look for victims less often | 251 | 24% | 44 |
| Lone writes pass open increments (`14bc46b`) | 261 | 22% | 31 |
| A stall in another group is remembered, and the first eight waiters look (`0326550`) | 342 | 16% | 28 |

- **Giving way.** A read of two groups holds one document while it waits for the other. Its client has seen nothing, so
  it can lose that lock and ask again, where its rival would have to be run again.
- **Wounds wait.** Most stalls are behind a transaction that is about to commit. A needless wound brings a rerun that is
  older than everyone, and wounds in its turn. The price is 5 ms more for a true deadlock.
- **Following.** Once a writer is prepared, its document can end in only two ways. An increment that holds in both is
  answered at once, and its later statements overlap that commit. Only its vote waits.
- **Lone writes** used to stand in the queue until the document was free, with everyone behind them. We had guessed that this
  was small. A write that takes no time needs only a moment when nothing is prepared, and it need not be an increment.
- **A queue that moves is not left** (`6cc3e4b`). With 1,500 clients and 2.2 ms, giving up after 2 s passed 221 moves a second
  with 167% reruns; staying passes 242 with 64%.

## Hurrying votes

A vote waited for the entry in flight, and went to one backup. On [the virtual machines](deferred-writes.md), at 12,000 writes a second with the item at 189:

| Sent at once, and to both backups | Move p50, ms | p99 | Cores busy on one machine of nodes |
|---|--:|--:|--:|
| Nothing | 28 | 7,400 | 2.25 |
| Every vote (`126cae4`, removed in `c501a43`) | 25 | 7,700 | 2.97 |
| Contended votes, and lone writes that had waited (`94617a1`) | 17 | 2,000 | 2.21 |

Votes are half of all that a group logs, so hurrying them all ends batching. It gained 0.5 ms at a light load. Even contended
ones cost `hot` about 7% on one machine, so they are now rationed to an average of one entry a millisecond (`cd5defc`).
We could not show that this won it back: four pairs of runs afterwards ranged from 11% slower than the old build to 6% faster.

## Rejected

- **Letting increments join a pool ahead of older waiters**, for 30 to 300 ms: within 3% either way.
- **A longer head start** for transactions that hold a busy document. Under a deep backlog, 60 s passed 250 where 0.5 s passes
  234, with a sixth of the reruns. But a stream of increments could then starve a writer for that long. It is 0.5 s again.
- **Giving way, without the wait before wounds**, was worse than neither: 235 against 251.
- Increments that take nothing until `Seal`, and backups that answer routers directly, were not built. Each is large, and a
  paper model gave the first no capacity and the second about 15%.

## Where it stands

| On the virtual machines | Before: p50, p99 in ms | After |
|---|---|---|
| Go, 4,000 writes/s, the item at 189 | still behind when the run was stopped | 13, 57; 12, 53 |
| The other generator in the first of those runs, which has only quiet items | 17, 32 | 12, 20 |
| The same with the item at 240, and at 280 | | still behind when stopped |
| Go, 12,000 writes/s, the item at 100 | 30, 6,500 | 22, 183 |
| `waybill bench`, 8,000 writes/s, the item at 189, all moves | 16, 73 | 13, 34 |
| `contended`, Go, all on one machine: moves/s, where MongoDB had 110 to 155 | 396, 435, 361 | 461, 450, 382, 451, 446 |

**The aim was a p99 of 25 ms, with room for twice the item's load. These machines meet neither.** Under load a plain update
took 4 to 8 ms on them, so they are slower than the probe suggests, and their speed wandered by a factor of two or more.
"Before" is an older build, and so lacks some other work too. In simulated time, with computing free:

| Round trip | The item's own p99 at 189, ms | Passes when offered 378 |
|---|--:|--:|
| 1 ms | 32 | 373 |
| 2 ms | 110 | 243 |

What is left of a reader's hold is the grant, two statements on other documents, the commit and the decision: five round
trips. An application that uses a guarded `$inc` in place of the read avoids all of it.

**A failure that was the tool's own.** `--items 2000 --round-trip-us 2000` failed its check of progress while loading. The stock was one ordered insert of 10,000 documents, each in another group than the last, so each waited for the one before.
That outlasted the simulated client's 30 s. It is now loaded unordered.
