# Past capacity, transactions go first

*2027-01-04 · speed · current*

**Problem.** On 32 cores, five groups carried 38,000 writes a second with 512 clients, but only 17,000 when offered
twice that, and a burst to twice the peak never drained. The primaries' threads were the limit, so every request queued
there behind thousands of others. A move holds its locks across five such waits; the busy documents passed almost
nobody, holders were wounded for being slow, and the retries added to the load.

**Options.**

1. *Shed load* with an error that drivers back off on. Groups do that when memory is at stake, but the gate for a burst
   allows no errors.
2. *Cap what a router has in flight.* The right cap depends on disks and round trips, and requests waiting for one dead
   group would use it up.
3. *Order the queue where it forms.* A primary takes in all that has arrived, serves about sixty requests, and keeps the
   rest in a backlog in which transactions' statements have a second's head start. Votes and decisions skip it.

**Chosen: 3.** It needs no knowledge of the network, and does nothing until a primary is really behind. Offered 70,000
writes a second for 6 s, alternately, on a 32-core machine with other work on it:

| | Writes/s | Move retries | Failed or never started |
|---|---|---|---|
| first come, first served | 28,922; 24,950 | 30,219; 30,765 | 157,679; 353,558 |
| transactions first | 47,315; 56,339 | 3,960; 3,105 | 0; 0 |

**Shedding came later.** With 10,000 connections the main job never queues for long, since each has one request in flight.
Costlier requests can, and until then a group turned work away only when memory was at stake, and routers hid that for 30 s.
Now a primary whose backlog is a second overdue refuses work that has not begun. A router tries again for two seconds, which
outlasts a pause, and then gives error 462 with `SystemOverloadedError`. It adds `RetryableError` when a repeat is safe:
for a read, and for a write that has a receipt.

**Where it does not help.** On an 8-core machine the queue forms in the kernel's scheduler and not at the primaries.
There it made no difference with 128 clients (2,977 and 3,032 writes per CPU-second, against 3,038 and 2,911), and cost
7 to 13% far past capacity, one run each, which we put down to smaller batches.

## Measured

On quiet 32-core machines, one run each; [docs/performance.md](../measurements/earlier-builds.md#past-capacity) has the table.

**Twice capacity for 30 s** kept 99% of the throughput of 512 clients at `520dcf3`, and 95% with `cache_mib=64` at `15a714c`,
where one sampled second fell to two thirds. Memory doubled in the first, whose caches were still filling, and stayed between
2.1 and 2.4 GiB in the second. No operation ended in an error from the server; the surplus never left the generator.

**Making it shed took effort.** [benchmarks/shedding.py](../../benchmarks/shedding.py) puts one group's three members on one
core. With 30,000 clients only three operations ended in error 462. With 60,000, pymongo got it for 266 of 5,333 attempts,
always with `SystemOverloadedError` and `RetryableError`, and on inserts `RetryableWriteError` too. Of the generators'
operations, which had 10 s each, 161 ended in 462, 386 in a conflict or an abort, and 11,989 ran out of time. Memory stayed
between 1.5 and 1.6 GiB, and the audits were clean.

**A scare.** In the first of those runs throughput fell from 9,000 writes a second to 5,900, which looked like collapse. A
control as long as the flood, with 512 clients, fell just as far, from 9,000 to 6,100; the flood after it went from 14,200 to
6,700. So the fall is not the flood's doing. We take it to be flushes and compactions on that one core.

[The gate](the-gate.md) has since replaced the shedding. The order of a primary's backlog is as above.
