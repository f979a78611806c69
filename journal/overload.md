# Past capacity, transactions go first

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
