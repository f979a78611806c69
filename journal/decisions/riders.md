# Letting whatever nobody waits for ride

*2027-01-10 · speed · current*

**Problem.** [At full size](../measurements/first-two-runs-at-full-size.md) the network fills with packets, and not with bytes. On [the slice](../measurements/slice-baseline.md), a write and its read took 20.4 packets
between routers and nodes, and 3.5 between members. Nearly every request had its own, and so had its reply.

| For a write and its read | Requests | Who waits for it |
|---|--:|---|
| Claims of retryable writes | 4.25 | The write, for three of each five |
| Claims of transactions | 0.75, and up to 0.45 for anchors | The first statement, for three of each five |
| Writes; reads | 1.5; 1.2 | The client |
| `Prepare`; `Precommit` | 0.6 each | The client |
| `Decide` | 0.6 | Only a request that meets its locks |
| `AskConfiguration` | 0.6 | A transaction's first write in each group |
| `Forget` | 0.6 | Nobody. It rode already |

## What was built

**A decision rides, and so does its reply.** A router holds a `Decide` for up to 20 ms, until something else leaves for that primary. The primary holds the reply for up to 50 ms.
A request from the same thread takes the decision with it. When any other comes to wait, the primary sends `DecisionAwaited`, so that waiter pays one round trip, which was the most that it paid before.
Aborts, and commits that have met a busy document, leave at once. A change stream, or a count from the tally, asks for nothing, and can be up to 20 ms later.

**A write asks three claim replicas, and its claim rides to the other two,** with no reply. Each thread times one claim at a time in each group, and smooths the times as TCP does. It asks the three quickest, and the rest only when those are late by
their own figures. A claim that is overdue makes its group slow at once. A group that has not been timed for half a second is asked as well as the three, so that measuring delays nobody.
Riders are queued only once three have ruled, so no group gets a claim twice.

**A write's claim is not hurried.** It holds no lock, and had been spending the ration of entries that is meant for transactions.

**An entry goes to both secondaries at once only if a queue waits for it.** This was already [the best of four ways](hurrying-every-round.md#which-half-of-it-helps), and had not shipped.

Nothing rides on a link that carried fewer than eight departures between its last two pings. There a rider would wait in vain, and the third answer of five comes sooner than the last of three.

## What each saved

The slice ran for 5 s at the peak, with the `quick` build and temporary switches, on a virtual machine of 32 AMD EPYC cores. This was before routers' threads shared their connections.
**The host stole up to nine cores, so trust the counts and not the times.** A slower run also batches by itself, which flatters its packets. Each row has the round trip that was measured, where 1 ms was asked for. Every audit was clean.

All of it, off and on in turn:

| For a write and its read | Before | After |
|---|--:|--:|
| Packets between the router and nodes, in `router` | 20.3, 19.2, 18.6 | 16.2, 16.0, 16.5 |
| Between members, in `groups` | 3.3, 3.1, 3.3 | 2.2, 2.0, 2.0 |
| **In all** | **23.6, 22.3, 22.0** | **18.4, 18.1, 18.5** |
| Requests, riders included, in `router` | 10.8, 10.3, 10.3 | 10.7, 10.4, 10.6 |
| Entries; syncs, in `groups` | 0.85, 0.81, 0.85; 2.3, 2.1, 2.4 | 0.85, 0.81, 0.82; 1.9, 1.7, 1.7 |
| CPU in `groups`, µs | 2,362, 2,268, 2,352 | 2,195, 2,250, 2,274 |
| CPU in `router`, µs | 4,529, 4,501, 4,327 | 3,789, 3,659, 3,708 |
| Round trip in `groups`, ms | 1.50, 2.23, 1.53 | 1.39, 1.74, 1.84 |
| Median move there | 30.8, 41.5, 30.3 | 25.9, 34.3, 37.1 |
| Its p99, which is the busiest item's backlog | 1,532, 2,572, 1,344 | 293, 1,663, 2,130 |
| Median update there | 11.4, 14.8, 11.3 | 10.8, 14.2, 14.9 |

The median move is 18.6 to 20.5 round trips in all six runs. An update is 6.6 to 7.6 before, and 7.8 to 8.2 after, so **a write may be a tenth slower**: its claim is not hurried, and waits for the last of three.

Each change alone, in one run. The first row is the quietest run above.

| | Routers' packets: `router`; `groups` | Members' packets | Entries; syncs | Round trip; move; update, in `groups` |
|---|--:|--:|--:|--:|
| Nothing | 20.3; 17.8 | 3.3 | 0.85; 2.3 | 1.50; 30.8; 11.4 |
| A decision's reply rides | 19.8; not run | | | |
| The decision too | spoilt by the host; 17.6 | 3.5 | 0.86; 2.5 | 1.42; 23.7; 9.2 |
| Three asked, two riding | 17.8; 14.2 | 3.3 | 0.84; 2.3 | 1.59; 31.0; 12.5 |
| A write's claim is not hurried | not run; 17.0 | 3.1 | 0.81; 2.2 | 1.98; 35.8; 13.4 |
| One secondary at once | not run; 16.6 | 2.2 | 0.86; 1.8 | 2.07; 35.8; 13.5 |
| All but the unhurried claim | not run; 14.5 | 2.4 | 0.88; 2.0 | 1.32; 21.9; 9.1 |

So asking three saves 2.5 to 3.6 packets, and the second secondary 1.1. Decisions save about one where links are sparse, by difference, and little where they are dense.
Not hurrying a write's claim saves at most a twentieth of the entries, which is within this noise, and we had expected far more: transactions' own rounds already spend the ration.
At 3 ms only `groups` ran, once, with 15.4 packets for routers and 2.3 for members.

## What it costs in safety

Every run is a run of the old protocol in which some messages were slow or lost, and the model `riders` drops any of them. The three that are counted on are in three groups, so with fewer than four data groups all are asked.
What changes is a likelihood. If a router dies, and those three groups and the write's own then lose all their disks, a retry of one of its last 20 ms of writes can run again. That took a slow network before.
The first effect is gone in either case, and [the guarantees](../../docs/reference/guarantees.md#limits-that-have-no-fix) have always excepted it. Sending riders before the write is acknowledged would close that, for about 0.9 packets (reasoned).

## Not built

- **Dropping `AskConfiguration`.** We had taken these for reads, but a read asks only while its thread has no write under way, which is never at the peak. They are transactions' first writes, and cost 1.2 packets.
  The primary's own check takes a second round trip with the document locked, and [took the median move from 27 ms to 44](freshness-from-touched-groups.md#who-confirms-the-primary). Both kinds stay.
  Any reply that was made after the transaction began could stand in for the question, but at this density there is one only about a third of the time (reasoned).
- **Three for transactions' claims.** It would save up to one packet. But the first statement would wait for the last of three, and an anchor that is late costs its commit a whole round.
- **Pings that ride.** They are 0.4 packets, and every failure's detection is timed by them.
- **A longer wait for the second secondary's batch.** Its 10 ms cost under 0.2 packets, and are what a commit loses when the first secondary stalls.

## Decisions no longer wait

The Java example failed once in a whole run of the tests. It is one client, which commits a move and at once begins another, with no retry, that increments one counter twice. That got a write conflict: "this transaction needs a document that others are incrementing".
By our reading, the second went through the other router while the first's decision was still riding. So its first increment *followed* that prepared write and shared the counter, and its second met its own share. We did not reproduce it.
The race is older, but it was one packet's flight wide, and riding made it 20 ms.

The server now sets `lets_decisions_wait` to false, so a decision leaves at once, as a busy document's always did. Its reply still rides. Every count of packets above had it on, and the difference was not measured; it is at most about one.
The simulator and the router's tests still run with it on. The cure that would let it back is for a transaction that meets its own share to wait for the document, or for an increment not to follow a write whose decision has yet to be asked for.

## They wait again

The second of those cures is built. An increment does not follow a write whose decision may be riding and has not been asked for. It asks, waits one round trip, and then has the document to itself.
A busy document's decisions never ride, so its followers lose nothing. `a_clients_next_transaction_does_not_share_a_counter_with_its_last` reproduces the conflict without that rule, so our reading was right. The switch is gone.
The older race remains, one packet's flight wide.
