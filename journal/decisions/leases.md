# Leases on locks

*2027-01-04 · transactions · current*

**Problem.** A transaction that has queued for a busy document must move its snapshot, and first check in its other groups
that what it has read and locked still holds. That round trip is spent holding the busy document.

**Chosen** (`d00d1b8`). Each reply to a write promises that nobody else will write the transaction's documents there at or
beneath a time 100 ms ahead. Within that, the router asks nobody. The promise stays under the logged ceiling, so it
survives an election. Only documents that nobody has lately waited for are leased, since a wounded transaction keeps its
leased locks until its router releases it, a round trip later.

| The busiest item in [simulated time](busiest-item.md), 189 moves/s | p50, ms | p90 | p99 |
|---|--:|--:|--:|
| Without leases | 10.9 | 35 | 157 |
| With | 10.7 | 25 | 52 |

It does nothing for a queue that is longer than the lease, as in `contended` with 64 clients. Renewing would.

## What failed

- **Raising the clock to end a lease early.** It is sound, and needs no wait, so we did it when a collection was dropped.
  `test_retries.py` then failed in four runs of five. For a moment the group's clock was ahead of the routers', so a
  transaction on one router missed an insert just made through the other. The guarantees allow that, but nobody expects it
  of machines whose clocks agree. Raising it only for leases still held (`a8d1d80`) failed once in five. A drop now waits
  (`79d5136`), and 16 runs passed. A range's handover still raises it, if it has just evicted a leaseholder.
- **Letting a stranded transaction sit out its lease.** Three tests of outages require its locks within 40 ms. Its router is
  now told of the wound, on whichever thread, and releases it.
