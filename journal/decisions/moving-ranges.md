# Moving ranges, balancing them, and removing groups

*2027-01-04 · sharding · current*

**Problem.** A range could change groups only while it was empty. Moving a full one must not lose a write, repeat a
retry, break a cursor or show a document twice, and any process may die at any step. This page is the first design, with
one move of a collection at a time. [Many moves at once](many-moves.md) says what has changed since.

## Where a read from before the move goes

Weighed, not timed.

1. *Fail it*, as we did. Every cursor and backup would die with every move.
2. *Copy the history too.* But a cursor's bookmark is a place in one group's scan, and cannot follow a range to another.
   And one `_id` can have lived in both groups, so two histories would have to be merged.
3. *Own keys by time.* The donor owns them before the handover and the recipient after.

**Chosen: 3.** To the store a move is then ordinary writes. The recipient inserts copies, and the donor deletes its own at
once; history keeps what old reads need, and frees it as it frees anything. A range can move straight back. The costs are a
check of each document's key while a group holds spare copies, and that a transaction cannot write at its old snapshot to
a range that has moved. That counts as a conflict, so the usual advance of the snapshot often saves it.

## The handover

**The donor decides, in one log entry**, as it already did for empty ranges. Either outcome is the collection's next
version, so a version names one move and late messages are harmless. It hands over only if nothing is unsent and no
transaction holds the range. Pausing writes merely helps that moment come, so the pause can be a lease, and a dead router
cannot hold writes up. It covers the whole collection in the donor: new routes stall all those requests anyway.

Changes are noted in `stage_edit`, which every write passes, so shared increments and inherited prepares need no case of
their own. They are sent as whole documents. The notes are in memory, so a donor's election starts the copy again; for very
large ranges that will want mending. Receipts travel like documents, a first pass and then changes, since copying ten
thousand sessions inside the pause would not fit.

The recipient takes the donor's clock. We gave that a sabotage rule, and no seed could catch it: a router that knows the
new route has seen that time already, and sends it with every request. We kept the step, and test it in the group alone.

## Removing a group

Ballots and recovery tokens go on naming it. Merging its ledger into another group's is wrong: if that group had prepared
the transaction, it would vote yes for both. So the catalog's group keeps the ledger under scrambled session ids, and
routers send the removed group's polls there. A group closes first, and waits until it has no prepare or outcome left.

## Pace

All on one 8-core virtual machine under the main job at 2,500 writes a second. The p99 is the median second's.

| Rows in a step; rest, in steps' times | p99 before | growing | Time to grow |
|---|---|---|---|
| 125; 1 (two runs) | 4.6, 3.9 ms | 15.2, 9.2 ms | 14 s |
| 32; 2 | 3.6 | 5.9 | 25 s |
| 32; 5, and deleting half as fast | 3.6 | 6.1 | 51 s |

We took the second. But under a flat-out load on a crowded machine it all but stopped, since each step waited its round
trip: adding a group took until the load ended. Steps now grow with the round trip, and the same test finished under load in
56 s. The balancer's first version also evened out anything 6% off. That would have moved the main job's small
collections on a new cluster, so it now works closely only after the groups change.

A group counts each collection's bytes as it writes, and [logs the count](same-answers.md#sizes) with them. So the
balancer scans only to choose a cut. It has no lease: the catalog's primary names one router, and two at once are harmless.

## What the tests found

The simulator's seeds from 600,000,000 add an operator who moves ranges and adds and removes groups, and aim faults at a
move's messages. Those from 1,600,000,000 move shared counters. Six new rules can be switched off, and each is caught
within a dozen seeds. Some 20,000 and 1,500 seeds ran on successive builds and lost or repeated nothing. They found:

- **A drain that never ended**, behind a `shardCollection` or an index build whose router had died. Requests finish those
  when they meet them, but none came. The balancer now does.
- **`shardCollection` passing on `IndexBuildAborted`** when the collection was dropped under it.
- **A fault in the check for orphans.** It looked at the disks just after a delayed command had begun one more move. It now
  looks only after a spell in which no parcel was sent, within the same time limit.

The drill found two in the balancer. It stopped with `stock` 10.4% off, because it would move no less than 16 KiB. And once
it stayed 7% off for good. Our reading is that, having found no cut small enough for one recipient, it never looked at
that donor again; it now does when more room appears.

**An operator's moves could starve a drain.** A collection has one move at a time, and waiting `moveChunk`s asked for their
turn more often than the balancer did. The independent check saw a drain get a turn every 16 to 48 s. A move that does not help
the drain now gives way to it. Five seconds of that was too little, since a queue of moves that had each waited so long took
every turn again (seed 4007). So did a minute (4004, 4024). A move that has waited a minute is now refused, with the reason.

**So could many small collections.** With that mended, drains of one or two hundred tiny collections still took over 150 s on
an overloaded machine (seeds 4003 to 4006): they went one at a time, at about 0.7 s each. Up to eight moves of collections under
256 KiB now run at once, beside the one larger move that a group may have.
