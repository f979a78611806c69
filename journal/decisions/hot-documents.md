# Hot documents: escrow, queues by age, and locking at the read

*2027-01-04 · transactions · current*

All figures are from 8-core virtual machines running five groups and the load generator together, one run each unless
noted; docs/performance.md has the repeated runs. Compare within a table only.

## Exclusive locks against escrow

**Problem.** A lock is held from a statement to the commit's decision, so one document passes at most one move in
every millisecond or two, however many cores there are. `hot` ran at 792 moves a second, with a p99 of 2.2 s.

**Options.**

1. *Exclusive locks, with queues and snapshot advance.* All there was up to `aa2cd35`, and still what any statement
   gets that does not qualify below. `ShardConfig::share_increments` turns the rest off.
2. *Releasing the lock at prepare.* The next writer would build on a version that may yet abort, in another group.
   Not built: aborts would cascade, and the statements before the prepare are most of the hold.
3. *Escrow* (`e0026fb`). An `updateOne` made of integer `$inc`s (and `$set`s of fields that nobody tests) is answered
   at once if every pending guard holds under every outcome. It runs at its commit time, in order of commit times.

| One machine | Moves/s | p99 | Retries |
|---|--:|--:|--:|
| `hot`, 64 clients, exclusive | 792 | 2,205 ms | 4,000 |
| `hot`, 64 clients, escrow | 9,251 | 14 ms | 2 |
| `hot`, 500 clients, escrow | 13,201 | 76 ms | 74 |
| `contended`, 64 clients, before | 638 | 2,596 ms | 5,391 |
| `contended`, 64 clients, locking at the read | 753 | 99 ms | 63 |

On the main job, flat out and alternately on another machine, it cost nothing: 2,036 and 2,157 writes per CPU-second
before, 2,056 and 2,113 after, with retries down from 237 and 229 to 94 and 93. **Chosen: 3 on top of 1.**

**What makes it invisible.** Applications `$inc` a shared document on purpose, to prevent write skew. So a transaction
that shared must have all its reads hold at its commit time, which nobody knows until the votes are in. Its prepare
therefore *pins* each document that it read, or refuses. That needs no extra round. Only reads of one document can be
pinned: a transaction that has read a range does not share, and one that does so afterwards is aborted and its session
stops sharing for ten seconds. Sharing is tried only where the statement would have waited or conflicted, so MongoDB
would have aborted every transaction that this can. (Since [sixty groups](../measurements/sixty-groups.md), it is also tried on a document
where increments have met three times, each within three seconds of the last.)

**Wrong first.** The first version shared only a lone statement, and gave 769 moves a second: no gain at all. 15% of
moves send both stock updates in one batch. Those could neither share nor advance, so each drained the pool, failed on
reaching the front, and came back. An earlier patch had sent short batches one statement at a time, at a round trip
each; now any batch may advance and share, and that patch is gone. Then decisions that arrived out of turn all waited
on the document, and each commit woke them all: 5.2 million wake-ups for 66,000 moves. Each now waits on the one
before it.

## A collapse that did not heal

**How we knew.** The `long-partition` and `coordinator-loss` drills failed on a busy machine: after one stall, the
main job never recovered, and 1.75 million operations were never started. A burst to twice the rate did the same on a
quiet one.

**Cause.** Queues were first come, first served. A move that held one busy stock document queued for a second behind
hundreds that held nothing, was wounded for stalling before its turn came, and the next holder did the same. Wound-wait
promises progress only if the oldest also goes first.

**Fix.** Queues go by age, which a retry keeps. A group also tells the router when a statement really is queued;
before, any statement slower than 5 ms counted as stalled, which under overload is all of them.

| 12,000 writes/s, doubled for 10 s | Move p99 | Retries | Failures | Drained |
|---|--:|--:|--:|---|
| before | 20,951 ms | 224,440 | 3,871 | never |
| after (another machine of the same size) | 1,030 ms | 1,907 | 0 | 35 ms after the burst |

## Moves that read before they write

A queue at the write cannot help them: the read is stale by then. A group remembers for three seconds the documents on
which that happened, and flags reads of them. The router then locks the document and reads again, before the client has
seen anything. Throughput is that of an exclusive lock, but retries all but vanish and nobody starves.
(Since then, [most reads that lead to a write](deferred-writes.md) lock at once, in one request.)
(And [only a kind of read that leads to writes](readers-that-never-write.md) locks a contended document.)
