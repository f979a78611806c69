# Locking at the first read, and updates that need no round trip

*2027-01-04 · transactions · current*

**Problem.** Over a network a move costs its round trips, and little else. A document that is read and then updated took
two; a contended one took four (read, lock, read again, update). A read of two documents with one `$in` could not be
locked at all, so on the busiest item it lost its race again and again.

**Chosen** (`2b8218d`).

1. A router scores each *shape* of read (its collection, field names and projection) by whether the documents were then
   written, as a processor predicts branches. From 16 hits, that shape asks for its documents and their locks in one
   request, of up to four groups. A miss costs eight hits. A conflict counts as four, because on a busy document a reader
   without a lock may never reach a commit to learn from.
2. The router keeps those documents, whole even if the client projects. It runs an update or `findAndModify` on its copy,
   answers, and sends the resulting document with its next request to that group, which is often `Seal`.

The figures here and in the next two pages are from five 8-core virtual machines: three for five groups, and two that each
have a router and the Go job. A probe's round trip was 1.0 to 1.5 ms. Runs lasted 20 s, and were single unless several are
shown. Latencies are of the generator that has the busiest item, so they overstate that item's share.

| 8,000 writes/s, busiest item at 100 moves/s | Move p50, ms | p99 | Reruns |
|---|--:|--:|--:|
| Before | 13.6 | 155 | 739 |
| Locking at the first read | 14.3 | 55 | 28 |
| And deferred writes | 12.0 | 34 | 48 |

At 600 writes a second, the median move fell from 11.9 to 9.0 ms, where MongoDB's was 11.0. Later, with the machines
slower, it was 13.7 before, 12.9 and 12.2 after, and 14.2 and 14.0 for MongoDB (one replica set, so no two-phase commit).
**That is 0.8 to 0.9 of MongoDB's, and the aim was 0.7.** The median move still has four statements that only a group can
answer, and a commit of two round trips.

## What we did not build

- **Sending the write in the background.** The next statement may arrive on another of the router's threads, which cannot
  wait on the first one's reply. Deferring needs no reply, and saves a request.
- **Answering from a copy that is not locked.** The answer would be true at the snapshot, but a conflict would move from
  the statement to the commit, and an update would no longer keep other writers out. Applications use it for that. So a copy
  is used only within 50 ms of its lock, and a one-way hint stops that lock from lapsing.
- **Sending the statement instead of its result.** The group might then get a different result, with `$currentDate` for one.
- **Answering inserts or blind updates early.** Only the group knows about a duplicate key, or whether anything matches.

An update goes the usual way if it could fail or needs more than its own document: a change to a shard key or to a key of a
unique or global index, a validator's refusal, a sort, a filter that could match several. So does every update of a second rerun,
in case that list has a hole: the client then gets the real error, and not an abort for ever.

**Wrong first.** A group counted deferred writes towards its turn. With the simulator's smallest turns, a request applied
them, yielded, and began again: 2.9 million times in 300 seeds, all of which passed. Only the coverage count showed it.
