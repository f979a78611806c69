# The load generator has its own client

*2027-01-04 · speed · current*

**Problem.** The peak is 70,000 writes and 70,000 reads a second, about 190,000 round trips. A trial of the job through
the Go driver spent 640 us of CPU a write, which at peak is 45 cores: more than the machine that must also hold the
servers. We did not measure the Rust driver.

**Chosen.** A client of about a thousand lines that writes BSON straight into a buffer and reads replies in place. Each
thread has its own single-threaded runtime, connections and sessions. It keeps what a server can observe of a driver:
one request at a time on a connection, causal sessions, one retry, pinning, recovery tokens, `withTransaction`'s rules.
It shares no code with Waybill, and was developed against MongoDB 6.0.5. Pipelining requests would be cheaper still,
but no driver does it, and it would hand the server batching that real clients never give.

**Measured** on a shared 32-core machine, release build, 8 s runs with every check on. No real server there could take
the peak, so these ran against a throwaway in-memory one.

| Offered | Threads | Writes/s | Cores | CPU a write, with its read |
|---|---|---|---|---|
| 70,000 (three runs) | 6, the default | 69,900 | 4.3 to 4.7 | 61 to 68 us |
| 70,000 | 10 | 70,000 | 5.6 | 80 us |
| 70,000 | 4 | 69,900 | 3.4 | 49 us |
| flat out | 1 | 33,900 | 1.0 | 29 us |
| 1,000 | 1 | 998 | 0.14 | 135 us |

The cost is wake-ups and system calls: 60 to 70% of it is in the kernel, and it falls as a thread gets busier. The
first default, ten threads, was a wrong guess for that reason. The move p99 against that server was 1.8 to 3.5 ms at
peak, which bounds what the generator itself adds. That server had no isolation, and the snapshot check caught it 75 to
152 times a run.

## Smaller decisions

- **A timer of our own.** Tokio's sleeps round up to a millisecond. Latency runs from when work was due, so that would
  be charged to the server. A `timerfd` wakes each thread instead, at most every 100 us.
- **Sums, not a history.** Ten minutes at peak is 42 million writes. Each write adds 1 and a random token to its
  document, and we keep the same two sums, so memory follows the documents. A count alone would pass one lost write
  beside one doubled write; the tokens do not. This is no full check of snapshot isolation: the chaos drill does that.
- **Sessions hand on their time.** Checking only a session's own writes would leave most reads with nothing to check,
  and demanding every acknowledged write would ask more than MongoDB promises. So a session first advances to the time
  of the document's last write or read, which any driver can do. Then every read has a floor that any causal server
  must meet.
- **Unanswered moves are settled by a write.** Asking `transactionStatus` would work only on Waybill, and would trust
  the server under test. A write to the move's invoice waits out or kills the transaction on any server.
- **Stock is sharded by warehouse.** Hashing its `_id` would spread the three busy warehouses over every group, and
  remove the skew that the job is meant to have.
- **10,000 operations in flight by default**, as at Larkspur. With few, work waiting for one group's election takes
  every connection, and the generator would fail the other groups by itself. The price showed on MongoDB: offered 4,500
  writes a second and a burst of twice that, it fell to 1,200 a second with 836,000 retries, and never drained (one run).
- **Several generators divide the documents.** A ledger shared over the network would cost a round trip for each check,
  and separate databases would divide the contention by their number. So they share collections and own items by turns.
  Each runs an equal share of the moves, which leaves the hottest stock document a little cooler: by our arithmetic, in
  0.6% of moves with 24 generators. They meet through the server under test, so they need no network of their own.

## On MongoDB

With its primary killed at 1,000 writes a second: 12.2 s without a write, no failures, a clean audit. With its primary
paused for 5 s and a 2 s timeout: 7,503 failures and a clean audit. One run each.

## On Waybill, and what it found

On five groups at 3,000 writes a second, a primary killed part-way cost 136 ms without a write to its group, and a
killed router cost nothing visible. Neither run had a failure, and both audited clean.

**Batched updates starved.** `hot` showed thousands of retries, though its `$inc`s should simply queue. Printing each
retry's error showed that 98% were write conflicts. 15% of moves send both stock updates in one statement, and only a
lone update may move a transaction's snapshot forward, so those moves lost to all the others again and again. The
router now sends a transaction's short batch of updates one at a time, at the price of a round trip for each. Two 5 s
runs each, alternately, on a machine busy with other work (load average 45 to 80):

| `hot` | Before: moves/s, p99, retries | After |
|---|---|---|
| 16 clients | 574 and 410; 879 and 1,017 ms; 1,733 and 1,394 | 478 and 411; 194 and 81 ms; 49 and 61 |
| 300 moves a second offered | 301 and 153; 189 and 7,056 ms; 416 and 5,239 | 303 and 303; 64 and 108 ms; 11 and 7 |
| 64 clients | 288 and 297; 4.5 and 4.4 s; 2,459 and 2,457 | 232 and 180; 3.1 and 3.8 s; 792 and 580 |

The last row was slower than before. All its retries were now wounds: a move that queues for the hot document while
holding another was taken for a deadlock or an outage, and lost its place. These figures are from before increments
could share a document.

**Deadlocks fed themselves.** After a burst on an overloaded machine, 455 operations failed, and the slowest 1% of moves
took over two minutes, long after the load had stopped. Most retries were deadlock wounds. Moves in opposite directions
lock two stock documents in opposite orders; the older one wounded the holder, but the lock went to the head of the
queue, which closed the same cycle again. We tried letting the wounder go first. Offered far more than the busy machine
could take (12,000 writes a second and a burst, one run each, so only a rough comparison), 1,485 started operations
failed without that and none with it, and throughput was 4,400 and 9,100 a second. Queueing for locks by age has since
replaced it, and the test for it remains.

The same runs showed a fault in the generator: it called a burst drained when latency was merely no worse than before,
however bad that had been.
