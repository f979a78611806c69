# What the load generators were hiding

*2027-01-04 · speed · record*

**Problem.** Measured from outside, with collections sharded by `_id`, 60 groups made 26,700 writes a second where our own
generator had shown 70,000. Looking for other ways in which the generators were kind, we found four. All figures here are
single short runs on a crowded 32-core machine: good for seeing a mechanism, and no measure of latency.

## The shard key

Our schema put the shard key in all but one read in twenty. [The wide schema](../../benchmarks/README.md#the-wide-schema) has it in no read
by secondary index. We kept the old one, since the baseline used it. On 60 groups at 1,200 writes a second, at `c70145b`:

| `waybill bench` | Writes per CPU-second |
|---|--:|
| The old schema | 350 |
| `--wide` | 241 |
| `--wide --reads-by-key` | 348 |

At so low a rate much of the CPU goes on keeping 185 processes awake, so this understates the gap.

**Checking that a page is complete** was the hard part, since scans reorder a depot's page while it is read.

- *Give each generator its own customers and depots.* Every page could be known exactly, but 24 generators would cut the busiest
  value's traffic to a 24th, and dominant values are what a global index finds hard. Rejected.
- *Read the page again with a plain scan, at the same snapshot.* That would cost the server more than the job does. Rejected.
- **Chosen: witnesses.** Values are shared. Each generator remembers its own 32 newest acknowledged shipments for each value. Those
  newer than the page's last row must be on it, unless another write to them has begun. With 24 generators, each checks every
  row's order and value, but the presence of only its own 24th. Shipments that tie with the last row are not checked.

Lists need no memory: an invoice's shipment follows from its number. Both generators pass MongoDB 6.0.5 with these checks,
and tests show that each check fails on a row that is missing, misplaced or foreign.

## The busiest item

Each generator made an equal share of the moves, among its own items. The one that owned the busiest item had more pallets
than the others, so that item got about 150 moves a second and not 189. Now a generator's moves follow its pallets.

A pallet is in one move at a time, and a move that found its pallet taken used to try any other. That spared an item just when it
fell behind. The Go job now waits for a pallet of the same item. `waybill bench` tries all of that item's first, and only then
another's: its rarest items have one or two pallets, and waiting for those would charge the server for our own queue. Both
report the busiest item's moves apart.

## One sequence of statements

Every move was made of `findOne` and `updateOne` in one order, and a server could be tuned to that by accident. The Go job now
varies them, with the same three to seven statements and the same 35% that read stock. Its reads also arrive on their own and
are timed; before, each followed a write and was not. So its figures from before this change are not strictly comparable.

## A frozen group filled the generator

We suspected that operations waiting for a frozen primary took every client, so that healthy groups' work queued behind them
and was blamed on the server. We froze one primary of five at 5,000 writes a second, twice for each row:

| Clients | Groups that went 500 ms without a write | Operations that waited for a client | Requests that waited for a connection |
|---|---|--:|--:|
| 1,200, as 5,300 would be at 22,000 writes/s | **all five** | 10,175; 11,729 | 1,161; 2,056 |
| 16,000 | the frozen one | 0 | 1,209; 5,807 |
| 16,000, opening 64 connections at once and not 2 | the frozen one | 0 | 3,781; 1,257 |
| 16,000, with 10,000 connections open beforehand | the frozen one | 0 | 0 |

So it happens, and nothing reported it. With the old default's proportion, 2,700 clients at 6,000 writes a second, they ran out
about a second into the 1.2 s outage. The Go job had only 1,000. Both now have two seconds' worth, and count the waits.

We had not expected the second queue, for new connections. Opening more at once did not remove it, so `waybill bench` still opens
two, as drivers do, and faults should be measured with a full pool. The machine was too busy to show how much of the missed
50 ms for moves that avoid the group was the generator's; that needs a quiet one.
