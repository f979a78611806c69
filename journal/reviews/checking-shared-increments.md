# Checking shared increments

*2027-01-04 · testing · record*

An independent check of escrow, locking at the read and snapshot advance for batches (see hot-documents.md). It found
no wrong answer. It found that a lock taken for a read could be seen by the application, and that sharing could spread
an outage.

## How to check a counter

**Problem.** The simulator's main workload appends each write's number to its document, so one read shows the order of
all writes. An append cannot be shared, so that workload never reached escrow; and a pure `$inc` leaves no trail.

**Options.** Checking totals alone would pass a reader that saw two increments in the wrong order. Taking commit times
from `Decide` messages misses a one-group commit whose reply was lost. **Chosen:** each transaction inserts a receipt,
and the checker finds that receipt's version, and so the commit time, in the entries that the groups applied. A plain
write renames a running count, which places it among the transactions. The checker replays all writes in that order:

- each guard must have held at its commit time;
- each operation's reads must all have held at one time, and at exactly the time it named, if it named one;
- for a committed transaction, that time must follow every earlier write to the documents that it wrote. That is
  snapshot isolation with exclusive locks, so write skew through a shared counter breaks it.

The workload (`crates/sim/src/counters`) has seeds of its own, from 1,000,000,000 up, so older seeds mean what they did.

| Seeds 1,000,000,000 to 1,000,020,000, after the fixes below | Times |
|---|--:|
| Operations | 4,685,997 |
| Shared increments | 353,255 |
| Inherited by a new primary | 2,180 |
| Decided out of turn | 7,689 |
| Committed at the same time as another on the same document | 373 |
| Refusals because a pinned document had changed | 19,088 |
| Violations | 0 |

Switched off, `EscrowGuards`, `PinReads` and `IncrementsInOrder` were each caught within six seeds. On real processes,
a build that ignored pins failed three tests of `tests/test_shared_counters.py` and the chaos drill's `skew-prevented`.

## Bugs

All were found by reading, and each has a test that failed before its fix (`crates/shard/tests/shard/read_locks.rs`,
and `escrow.rs` beside it). The simulator passed with all of them present: it accepts any abort or wait under faults.

1. **A transaction that only read a contended document blocked its writers** for as long as it stayed open. Through
   pymongo, a plain update waited until its 30 s limit. Such a lock now lapses after 100 ms if another wants it, unless
   a write has relied on it; and it lapses where its holder would have been wounded.
2. **A read could fail for its lock's sake**: with `WriteConflict` when the document was read a second time after it had
   changed, or after two seconds behind an open writer; and with `OutOfDiskSpace` on a full disk. It now goes on
   without the lock.
3. **Readers kept a document contended for ever.** Any lock that moved a snapshot renewed the mark, so after one lost
   update, mere readers of a busy counter went on locking it against those that could have shared it. Only a lock that
   is then written under renews it now.
4. **An undecided increment spread its outage without bound.** Those that joined it committed, but stayed prepared
   behind it, holding their other documents; and so did those that joined them there. A group now shares nothing new
   while any increment's decision is overdue.

**A fault in the checker.** Its first version wanted a fresh read to follow every commit acknowledged before it, even to
documents that it did not read. Two seeds in 4,000 showed a read that rightly missed a concurrent write with a lower
commit time than such a commit. The promise is that a read sees the acknowledged writes to what it reads, and that is
now the rule. Both seeds are in `failed-seeds.txt`.

## What remains

- Transactions that joined a stuck increment before it was overdue (about a second) keep their documents in that group
  locked until it is decided, though they have committed.
- A transaction's read of a contended document can wait two seconds behind an open writer, where MongoDB would not
  wait. It also makes the transaction abort if that group changes primary before its next read there.
- A transaction that shares a counter and then moves its snapshot is not checked again for its guard at the new
  snapshot. If it commits, the guard held at its commit time; one that aborts may have been told of a match that was
  true only before and after the time of its other reads. This is from reading the code; no test shows it.
