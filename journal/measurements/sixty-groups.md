# Sixty groups: what broke

*2027-01-04 · speed · record*

The first run at 70,000 writes a second, on 84 virtual machines, made 57,800 and fell further behind every second. Most
machines were half idle. [docs/scale.md](scale.md) has the layout and the final figures. Every figure here is
from one run, on shared hosts, so small differences mean nothing.

## The busiest item

**How we knew.** Only the generators that owned the most popular items fell behind. We had one print the time of every
statement. A statement took about 2.1 ms and a commit 7, and moves of the first item waited 10 to 70 ms for a document.

A third of moves read the stock before they change it. Such a move needs the document to itself for about ten round
trips, after waiting for the increments that share it. Meanwhile it waits for a second document of the same item, as
do the moves queued behind it. The item needs about 155 moves a second and got about 110.

| Change | Why |
|---|---|
| An increment shares from the start on a busy document | The first used to take it alone, so the second waited anyway |
| A lone write lets sharers pass for 50 ms | It holds nothing, and those that queued behind it did |
| A contended transaction's vote may follow the last entry by 1 ms, not 4 | A commit waited for the slowest of four groups' turns |
| The read under a new lock goes with the check of earlier reads | One round trip fewer |
| A transaction that holds a busy document goes first in other queues | A whole queue waits as long as it does |
| A wounded transaction is told at once | It used to wait out its turn elsewhere, and hold that document for nothing |

The first three (with the spreading below) gave 68,100 writes a second, and a backlog that still grew. We chose the
next two with a throwaway model of one item's five queues, in which moves a second at saturation were:

| In the model | |
|---|--:|
| Oldest first, as it was | 166 |
| One round trip fewer | 189 |
| Holders first | 233 |
| Admit every waiting sharer together | 202, with eight times the wounds |
| Wait 20 ms before wounding | 149 |
| As it was, with round trips of 1.1 ms and not 2.3 | 333 |

The model is kinder than the real thing, and we trust only its order. The changes are `39a1d0a` and `7dd0050`; we did not
measure them one at a time, nor their cost to `hot` on one machine. **They were not enough**: the item is now just at its
limit on this network. What we would try next is to let an increment be answered while a reader holds its document, and
wait only at its commit.

## The busiest groups

Each of the three hub warehouses puts three times the usual writes on its group, and most snapshot reads too. Those
primaries' threads were 85% busy. A profile showed each snapshot read testing its filter against every prepared write in
the collection, so that the longer the queues, the slower the thread. It now tests their keys first (`0912f30`). The
generator with the busiest item went from 1,970 writes a second to 2,630, of 2,917. The thread is still 82% busy, with no
single large cost.

## Bugs that only this size showed

- **Primaries did not spread.** With three machines holding the same three groups, some kept all three primaries. The
  planner looked for chains of handovers, and no chain joins machines that share no group. Now two such sets can trade.
- **Spreading hurt.** After any fault, the p99 of a generator whose items were cool sat at 1 s for minutes, and few terms
  changed. A primary that is to hand over takes no new transactions until its open ones end, and under a backlog they
  never do in time. Each failed attempt stopped a group for up to a second, and then another group was asked. An attempt
  is now skipped if a transaction is already that old, and called off after 400 refusals.
- **One slow disk took two thirds of the cluster's throughput.** At 100 operations a second no single sync was long
  enough to count as trouble, so its primary stayed. After 15 s everything that touched the group had backed up into the
  clients' pools. A primary now hands over after 4 s of syncs above 50 ms, unless a backup is slow too (`58c5c33`).
  **That is half a cure.** In the next run it took 13 s, and spreading then gave the machine primaries again. We take it
  that an odd quick sync resets the count. It should decay instead, and a slow backup should lose its standing as steady.
- **A check in the simulator was wrong.** It asked a random router whether moves had ended, and took the silence of one
  that had been killed for good as a no. It now asks another. An independent check found it as strict as before.

## What else grows with the groups

Batches on links are of one message at this size, so every message is a packet and a wake-up. `Forget`, four for each
move, now rides with the next message to its group. [Reads without the shard key](../decisions/reads-without-the-shard-key.md) have
their own page.

## Guessed wrong

We first put routers and generators on separate machines. Every statement then crossed the network twice, and at a
quarter of the peak the move p99 was 88 ms; with a router beside each generator it was 43. We also blamed lost packets for
the tail. There were almost none.
