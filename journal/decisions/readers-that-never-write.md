# Reads that are never followed by a write take no lock

*2027-01-10 · transactions · current*

**Problem.** Any read of a [contended document](hot-documents.md) took its lock, whatever [the predictor](deferred-writes.md) knew. An independent check ran four writers beside eight readers, which each kept their
transaction open for 0.2 s. Each reader held the lock until it lapsed, after 0.1 s, and the writers lost 97% of their rate.

**Chosen** (`router/src/transaction/{lock_predictor,unused_locks}.rs`).

1. *A kind of read locks a contended document only if about a third of its reads have lately led to a write.* A kind that is new does not. One write or one conflict teaches it, and a few do for a kind that used only to read. A rerun after such a conflict locks.
2. *A kind includes what became of the session's last read of that shape,* as a two-level branch predictor keeps each branch's history. That parts readers from writers who use the same filter.
3. *A write does not count if its filter plainly names another document.*
4. *An unused lock is given up after a grace.* This is for readers and writers that share both a filter and their sessions. Each wasted lock shortens the grace by an eighth, and each write that comes too late lengthens it by a quarter.
   A kind that wastes none has no grace, and so no timer.

The writers' rate beside the readers, as a share of their rate while those read another document. Each cell is four alternations of 2 s, through PyMongo, on a shared machine with a load average of 20 to 40.

| The readers | Before | 1, 2 and 4 ("wire: send waiters back with a pause that follows the queue's pace") | All four |
|---|--:|--:|--:|
| Have a projection of their own | 3% | 102% | 101% |
| Use the writers' filter | 3% | 89% | 97% |
| Also draw their sessions at random from the writers' pool | 2% | 82% | 90% |
| Use that filter, and then write another document of the collection | 2% | 80%, with 135 reruns of writers | 89%, with 51 |

| Not built | Why |
|---|---|
| Shared locks for readers | A reader needs no lock at all, and a shared one would still keep writers out |
| A shorter lapse for all, in the group | It would cut short a move that reads two groups, and the group cannot tell a client that is idle from one that is busy elsewhere |
| Telling kinds apart by `appName` | One application has both |

**Wrong first.** The grace was only for contended documents. Readers that had been mistaken for writers then took turns at a quiet one, and passed 15 a second in place of 40.

**Cost.** Where readers use the writers' filter, up to 2% of writers were cut short and run again. A new kind of writer loses one conflict on each router before it locks. Until `finalize`, a group is not told when a grace ends.
