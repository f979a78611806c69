# Waiters give their connections back

*2027-01-10 · transactions · current*

**Problem.** A transaction holds no connection between its statements, and one that [queues for a document](hot-documents.md) keeps its own. An independent check
ran 300 transactions on one document with a driver's default pool of 100. The waiters took the pool, and the holder could not send its commit. Two or three committed in 10 s, with each of four drivers. MongoDB
refuses a rival at once, and took 14 s for them all.

Freeing one connection is not enough. A driver's queue for connections is first come, first served, so the commit waits behind 200 others, and each of those comes back as an abort and a rerun.

**Chosen** (`wire/src/pools`).

1. *Pools are worked out from sessions.* Connections that have carried the same session are one driver's.
2. *A probe finds the limit.* When all of a pool's connections have stood still for 25 ms, one waiter is sent back. If another session takes its connection at once, twice running, while nothing else moves, the pool is exhausted.
3. *Waiters then get three quarters of it,* for 10 s. The youngest go, and a rerun keeps its age.
4. *The driver is told how long to pause.* A conflict that is also labelled `SystemOverloadedError` and `RetryableError` makes it sleep, without a connection, for a random part of twice `baseBackoffMS`. It then sends the
   statement again, finds the transaction aborted, and reruns it. Each command that is sent back books 4 ms, and the pause reaches to the end of those bookings.

It holds nothing back in the router and counts no load, so it is not one of the limiters of load.

## The pause

Each transaction does a `findOneAndUpdate` and sleeps 2 ms. These are single runs of a development build, on one group, on a shared machine with a load average of 25 to 50. With a pool of 400, Python took about 2 s.
Cells are seconds for all 300, and then runs of the body.

| Pause | Python | Python, two routers | Python, pool of 10 | Go, pool of 2 |
|---|--:|--:|--:|--:|
| The driver's own: 5 ms, growing to 0.5 s | 4.8; 3,312 | 3.6; 2,154 | 76 done in 15 s | 48 done in 15 s |
| Those who are pausing, times the median turn at the lock ("wire: send waiters back with a pause that follows the queue's pace") | 3.7; 1,303 | 4.7; 1,998 | 8.3; 2,044 | 65 done in 15 s |
| Bookings of 4 ms ("wire: book a slot for each waiter that is sent back") | 2.7; 881 | 2.9; 885 | 3.0; 1,020 | 6.8; 1,193 |
| The same, with half of the pool for waiters | 2.7; 897 | 5.9; 2,311 | 2.6; 820 | 6.6; 1,142 |
| **Bookings, and a second pause for the driver's retry while the pool is still full** | 2.0; 664 | 2.0; 635 | 2.1; 674 | 5.4; 1,084 |

The second row had a stable bad state. Commands that queue in the driver are not pausing, so the more that queued, the shorter the pause became. It also had a bug that idled a connection for 50 ms at a time, so its figures are somewhat too high.

## Finding the limit

| Evidence | What came of it |
|---|---|
| The address, and the handshake's description | Not built. One machine's processes look alike, so one's free connections would hide another's full pool |
| A tag in `$clusterTime`, which drivers echo | Not built. Applications pass that time to each other, which would merge their pools |
| The holder is idle, and a waiter has its last connection | Not built. Drivers reuse the last connection first, so that is usual in a large pool |
| One probe is taken at once | Python with a pool of 400 made 743 runs for 300. The pool was still opening connections |
| The same, once no connection has been opened lately | 522 runs. The next commit took the probe's connection |
| Two probes running | 303 runs. But `waybill bench --workload contended --clients 300` had 2,557 reruns, against 299 before. A slow commit stood for a standstill, and its end brought the takers |
| Two, while nothing else in the pool moves | 300 reruns. But Python and Java sometimes made 632 and 711 runs, when a pause in the client ended with a burst |
| **The same, and no connection is opened meanwhile** | 300 or 301 runs, in six tries |

We had guessed that a connection taken within 10 ms would be rare by chance. But a standstill and its end have common causes.

## Writes outside a transaction

*The first point below is superseded: [no such write is sent back](plain-writes-keep-waiting.md).*

They cannot be given a transient error. In MongoDB they keep their connections until the transaction expires, after a minute or more (from its manual; we did not run that).

- *A retryable write is sent back once,* with error 462 and a pause. Its receipt has it applied once. A driver retries twice, and through other routers, so only the group can say whether a write has waited before
  (`shard/src/schedule/plain_waits.rs`). That leaves it one retry for a real fault.
- *Any other write stays,* and the holder is aborted instead, which it may always be. Without a probe there is no proof that the pool is full, so that takes 5 s and eight waiters.
- *A read that waits for its locks* is promised not to fail, so its group is asked to let it go on without them.

## Where it stands

Single runs, as above, with a load average of 30 to 45. The time includes opening the connections. An unrelated read was made every 50 ms.

| 300 transactions, default pool | Go | Node | Python | Java |
|---|--:|--:|--:|--:|
| One router, s | 1.5 | 2.2 | 2.0 | 2.0 |
| Two routers, s | 1.6 | 2.0 | 2.4 | 2.0 |
| The longest unrelated read, ms | 63 | 400 | 362 | 216 |

In two earlier rounds, beside a benchmark or another such crowd, Node, Python and Java took 2.5 to 3.9 s, and Go once 4.4. So the aim of 3 s is met only while the machine has some room.

| Other crowds | Seconds |
|---|--:|
| Go, with a pool of 10; of 2 | 2.0; 4.7 |
| Go, four processes of 300 | 10.6 |
| 3,000 transactions: Go; Python, through two routers | 20; 28 |
| Python, five busy documents | 2.1 |
| Python, behind a holder that is idle for 3 s. The longest unrelated read took 0.3 s | 5.4 |
| Python, 30 transactions among 270 plain `findAndModify`s; among `updateMany`s | 1.4; 5.5 |
| Python with `retryWrites=false`, which takes no pause | 6.9 |

Bookings beyond 3 s count three times. Without that, Python's 3,000 used up its processor, and 20 committed in 40 s. It costs the four processes about 3 s.

Large pools are as they were. Over six rates from 340 to 450, `waybill-sim --busy-item` passed 330 moves a second with 21.6% reruns before, and 330 with 22.0% after. `waybill bench --workload contended` had 63 reruns with 64 clients, before and after.
