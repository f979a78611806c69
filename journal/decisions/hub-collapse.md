# A collapse at sixty groups: reruns, and hubs found by a unique key

*2027-01-04 · transactions · current*

**How we knew.** Everything about [the busiest item](busiest-item.md) was tuned on a few groups. At the full peak on 69 virtual
machines, the Go job's usual schema fell behind within seconds and never came back. One router committed 6,862 transactions and
aborted 235,747. [Convoys](backlogs.md) made no difference. An earlier build had held this load for 20 s, so it was close to the edge.

There were two faults, and each hid the other.

## Reruns kept the backlog alive

Once a hub warehouse's thread is behind, every move holds some lock while it waits for the hub. After 100 ms it is wounded, its driver
runs it again at once, and the hub gets the same work again. This is the thrashing of any locking system, and the usual cure is to limit
how many transactions run.

| Option | |
|---|---|
| Back off before a rerun | Not built. Each transaction was already rerun only about once a second, and there were 80,000. It would have taken pauses of 10 s. |
| Limit all transactions | Not built. The busiest item's would take every place, and healthy groups would wait for an electing one. |
| **Limit reruns after conflicts, oldest first** | Eight for each router thread. First attempts pass, and so do reruns after an outage. A place lapses after half a second. |

That is the *turnstile*. A transaction that waits there holds nothing.

**As first built it broke the fifth promise**, which an independent check showed within a quarter of an hour. When 300 reruns needed a
group that was down, each kept its place for the half second, and a rerun in a healthy group waited behind them for 8.5 s. We had only
thought of reruns *caused* by an outage. Now the turnstile stands open while any group lacks a primary. And two more places go to the
youngest in line, so that a crowd stuck on one lock does not hold up a stranger. The figures below are from before that.

## The hub's thread did each statement several times

With the turnstile the cluster stopped thrashing, and was still behind. A profile of a hub's primary showed 9,000 lock waits a second for
3,600 statements. The Go job finds stock by a unique index on warehouse and item, where `waybill bench` uses `_id`. So:

- A statement that met a prepared write waited as a *reader*, since its document was not yet known. Every release woke all of them,
  and each planned and searched again: 42 to 56% of the thread.
- Each tested its filter against every prepared write of the collection: 20%.
- Each sought the index in RocksDB: 13 to 18%.

Now a primary keeps 4,096 guesses at which document holds a unique key. If that document has the key, no other can, and none can gain it
without a write to that one. So the query is treated as one for its `_id`, and a writer joins that document's queue. A guess is checked
against the document on each use. Keeping the table current would have been another thing that every kind of write must get right.

| 70,000 writes a second offered, one run each of 30 or 40 s | Aborts on a router | The median generator's move p50, p99 | |
|---|--:|--:|---|
| Before, and with convoys | 130,000 in 60 s | | had not drained 40 s after the load ended |
| Turnstile (`d58990b`) | 5,000 | 766 ms, 34 s | about 60% of the moves kept up |
| And unique keys (`ecd6e18`) | about 60 | 59 ms, 172 ms | all but the busiest item's generator kept up |

We did not try the second without the first. The hubs' threads are still up to 91% full.

**Eight is a guess, and too few where transactions are slow.** In [a later run](../measurements/wide-at-the-peak.md) three or four overloaded routers took
hundreds of milliseconds for a move, and their p99 rose in steps of 30 s, which is the longest wait at the turnstile. So there it let
fewer through than were losing. The limit [now adapts](next-in-line.md#the-turnstile-and-the-sweep).

## Turning requests away was a load of its own

In another run, with a tiny cache, two primaries on slow machines served 2,300 pages a second and refused 100,000: routers sent a
refused request again up to 15 times in its 2 s. A congested group is a second behind by definition, so they now wait 250 ms at first,
and send it five times. That is reasoned, and not measured. A primary on a slow machine still holds up every query that goes to all groups.
