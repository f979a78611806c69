# Next in line: notices, ranks, and what still limits the busiest item

*2027-01-04 · transactions · current*

**Problem.** At sixty groups the busiest item could not pass its 189 moves a second. It takes only five groups to see that: on four virtual
machines 3 ms apart, with the Go job at 3,000 writes a second, the item fell behind from the start, with 12,000 reruns in 50 s.

**Wrong first.** [The simulator's figures](busiest-item.md) said that it should pass 250 there. But its moves lacked the Go job's
`findOneAndUpdate` on stock, which returns the level and so needs the document alone. With that, 46% of moves do, not 35%, and the
simulator fell behind too. Those moves are the limit: with every other move taken out, it passed only a fifth more.

## Where a document's time goes

A log of every request to a backlogged item, in real processes 3.2 ms apart, after the changes below. It is one run on a crowded machine.

| The document is held by | Share of its time |
|---|--:|
| A writer that has it alone, and is running statements | 35% |
| The same, waiting for its other stock document | 22% |
| The same, prepared | 15% |
| Increments, which are mostly those writers' other halves | 26% |
| Nobody | 2% |

## What we changed

`waybill-sim --busy-item RATE --clients 1000`, one run of 20 s each. Each row adds to those above.

| | Passes at 3 ms, moves/s | Reruns then | p99 at 189 a second: 2 ms | 3 ms | Passes at 4 ms, of 189 |
|---|--:|--:|--:|--:|--:|
| Before | 225 | 66% | 263 | 1,005 | 152 |
| Notices (`8dab49d`) | 248 | 63% | 186 | 424 | 155 |
| Ranks (`154e658`) | 259 | 30% | 114 | 182 | 172 |
| The rest (`3829a76`) | 265 | 34% | 109 | 158 | 167 |

Runs differ by a few percent with any change. Capacity times round trip also jumps between about 0.6 and 0.8 moves from one round trip
to the next, with all requests slower in the worse runs. We did not find out why.

- **Notices.** A writer that had queued was granted its document, and only then checked that its snapshot could move: one round trip, or two
  for a read of two groups. A [lease](leases.md) spares that only if the queue is shorter than 100 ms. Now, as the holder is prepared, the group
  tells the next writer, and keeps its place. Its router asks again at the present time, and checks the move while the holder commits.
  No answer rests on a notice: if the holder commits later than that time, the check is made again as before.
- **Ranks.** [Convoys](backlogs.md) began only half a second behind, so the item had least capacity just where it first fell behind. Now
  increments always travel in one, of 128 ms to 1 s as they wait longer. Queues and giving way had gone by different orders, so a reader
  could be first in a queue and yet lose its lock to the second. They now share one. Only a writer that has a busy document alone gets a head start.
- **Two documents in one group** (`3829a76`). Real runs still had 170% reruns, where the simulator had 30. Two of the Go job's five warehouses
  share a group. There a read of both waited until both were free at once, grew old, and wounded everyone. It now keeps the first while it
  waits. With two in a group, the simulator went from 244 moves a second and 103% reruns to 263 and 32%.
- A first rerun may [defer its writes](deferred-writes.md) (`8fb8238`). It was worth 2 to 4%.

## What did not help

Each was tried in the simulator at 3 ms, where the build of the time passed about 250.

| | Passes | |
|---|--:|---|
| A reader gives its first document to anyone, after 4, 12 or 25 ms without its second | 255 to 259 | twice the reruns |
| Wounding after 2 or 12 ms, in place of 5 | 261, 259 | |
| A head start for increments that already share a document | 248 | |
| Wounding increments by age, not rank | 256 | 148% reruns |
| Wounding everyone by rank | 270 | two in a deadlock were both wounded, which a test caught |
| Asking again at a time half a round trip ahead | 247, from 236 | it puts a group's clock ahead, which [went wrong before](leases.md) |
| Waiting 1 s before anyone may wound a stalled holder, in place of 100 ms | 70 | so that rule breaks some standstills that ranks do not |

**Not built.** These are estimates from the table of where the time goes.

- *Increments that take nothing until `Seal`.* Convoys already make the moves that only increment cheap. A writer that waited for its second
  document at `Seal` would be prepared on its first, and could not be wounded if two such met.
- *Backups that answer routers* would save half a round trip of a hold of six, for twice a vote's messages, and a second place where a majority is counted.
- *Sending the next writer the prepared document*, for its router to show once it has seen the holder's votes, would save one. It is the best idea left.
- *Prefetching the destination* needs the router to guess the application's next statement.

## The turnstile, and the sweep

[Eight reruns a thread](hub-collapse.md) was too few for slow routers. The limit now grows by one for each rerun that waited and then
committed, and falls by an eighth for each that did not commit, between 8 and 1,024 (`4ec98fb`). A test shows both; we have not run it on
routers as slow as those that showed the problem. With no turnstile at all, the simulator passed as many moves with 1.5 to 2 times the reruns.
`test_a_crowd_of_reruns_drains_through_a_failover_and_holds_up_no_other_group` kills a primary while reruns wait there.

A router now sweeps thousands of waiting requests less often (`59f15e8`). That was 2% of its time with 1,400 waiting, and
[a fifth](backlogs.md) in a deeper backlog. We did not measure the change alone.

## On real machines

Five groups on three 4-core virtual machines, and a router with the Go job on an 8-core one. It made 3,000 writes a second with the item at
189, and every group was stopped for 3 s. Old and new builds alternated, and the hosts' speed wandered.

| Round trip | | `3829a76` | Before, `fb8c88d` |
|---|---|---|---|
| 2.0 to 2.8 ms | Until the move p99 was under 200 ms again | 12, 26 and 8 s | not in the 40 s that were left, in all three |
| | Reruns | 2,166; 4,297; 1,059 | 14,522; 11,985; 12,626 |
| 2.9 to 3.3 ms | Until about 100 operations were waiting again | never, 43 and 25 s | never, in both; it was falling behind before the stop |

So the aim of 30 s is met at the shorter round trips, and not at 3 ms. Two more runs of the old build at 3 ms gave no report, because the
generator ran out of ports. The faster runs allowed it 5,000 clients, for that reason.

At 3 ms, `contended` passed 65 and 58 moves a second, against 56 and 52 before. `hot` was unchanged: 2,672 and 2,444, against 2,527 and 2,453.
[On one machine](../measurements/earlier-builds.md#the-busiest-item-and-moves-over-a-network) the gain shows only beyond the item's own rate.

**So the item passes about a sixth more, and that is not enough for 4 ms.** It needs round trips of under 3 ms, with the routers' and
primaries' queues counted in. An application that takes stock with a guarded `$inc`, and does not ask for the level, has no such limit.
