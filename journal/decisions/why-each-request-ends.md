# Why each request ends

*2027-01-05 · transactions · current*

Several requests were found to try again for ever with no fault. So every loop in the router that tries again was read for a reason
why it ends, and so was each way in which a group makes a request wait. That found one more:
[an upsert that met a busy document](../bugs/transactions/bug-upsert_of_a_busy_id_never_ends.md).

| What tries again | Why it ends |
|---|---|
| A write that must search, outside a transaction (`write/search.rs`) | It queues with the age of its first try, and checks its search under its locks. Once lost tries have wasted 5 s, [later writers wait for it](../bugs/transactions/bug-overtaken_write_gets_a_conflict.md), and it [wounds later transactions](../bugs/transactions/bug-sorted_write_starves_behind_long_transactions.md). |
| An `updateMany` or a `deleteMany` that follows a document (`write/many.rs`) | [The same right of way](../bugs/transactions/bug-update_many_never_ends_beside_a_busy_document.md). This table had overlooked it. |
| A write that must search, in a transaction | 100 tries. |
| A write whose index entries keep changing (`write/alone.rs`) | After a few refusals it runs as a transaction, which locks first. |
| A transaction's reruns | They keep their age, and while one runs it is wounded only by a write that is over 5 s older. They stop deferring, sharing and reporting mere silence. |
| A statement behind a lock (`shard/src/waiting.rs`) | Queues go by rank, and nobody joins ahead for long. A stalled holder is wounded, an idle one ends in 60 s, a prepared one is settled. |
| A decision behind an increment | It waits only for earlier times, so there is no cycle. |
| A claim, a request to a group, a new group's members | `election_wait`, or a deadline of their own. Then they fail. |
| A read whose time or page was wrong (`read/scan.rs`, `read/mod.rs`) | Each group is asked again without a trim at most once. A read starts afresh at most 8 times. |
| Whatever met a stale route | Each try needs a strictly later route, so a move or a change of definition has ended since the last. |
| A change to the catalog, by compare and swap | Each try that fails lost to another change of the same entry, which succeeded. |
| A move's handover (`reshape/carry.rs`) | Its pause grows with each try, up to 2 s. After 2 s it aborts open transactions. If writes still outrun it, they get ever less time between pauses, and then a pause lasts for as long as it gains ground. |
| A sweep of orphans, a parcel, an index build (`shard/src/deference.rs`) | Each gives way while the log is behind, but [takes a step all the same](../bugs/sharding/bug-moves_give_way_for_ever.md) once its last is stored. |

## What has only a weaker reason

- The stale routes and the catalog's changes show that *somebody* gets on, and not that each does. To starve one request, another client
  must change the same collection's definition without a break, faster than one round trip. The balancer's handovers are spaced.
- A write gives its right of way back behind a decision that is overdue, lest an election spread. So it gets on only once commits take less than a second again.

## The simulator's check

A client that gives up hangs up, and the router drops its request. So the simulator used to show only that some requests end. Now each
seed has two twins, whose clients wait (`crates/sim/src/patience.rs`):

- `PATIENT_SEEDS` + the seed has faults. Once they are over, each request must end of its own accord.
- `CALM_SEEDS` + the seed has none. Each request must end within 5 s, while the other clients go on for 10.

With a hang put into the second try of a write that searches, 8 of 10 seeds of each twin failed, and none of the originals.

The commands that wait for moves are left out, since their time goes by the size of the range and the simulator's smallest parcels hold one document.
Their moves must still end once the load has stopped. An independent check found that this exemption had also hidden [real hangs](../bugs/sharding/bug-moves_give_way_for_ever.md).
Those have tests of their own now, with a load that never stops.
