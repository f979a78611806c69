# Who waits, and who is wounded

*2027-01-04 · transactions · current*

**Problem.** MongoDB aborts the second writer of a document at once, so a busy document becomes a storm of retries. We
queue instead, and queues can deadlock across groups, where no one group sees the cycle.

**Options.** Detecting cycles needs a waits-for graph gathered from all groups. Plain wound-wait needs no messages, but
aborts a younger holder whenever an older transaction arrives, though that holder is usually about to commit.

**Chosen: wound-wait, but only a stalled holder is wounded.** Every member of a deadlock is waiting, so this still
breaks them all. A group sees a holder that waits in its own queues, and says so after a millisecond to the router, which
tells the other groups. (Queues go by age; [hot-documents.md](hot-documents.md) has the collapse that taught us why.)
Two further rules keep one group's outage from spreading: a holder that
waits for a silent group (see commit-rounds.md), or that has waited 100 ms for anything, may be wounded by anyone.
([Later](busiest-item.md), wounds were made to wait 5 ms.)

**Having waited**, a transaction finds the document newer than its snapshot. The group runs the statement at its
current time at once, and says so; the router then checks the transaction's earlier reads at that time before it shows
the result. The design had the router check first and run the statement again, which holds the lock a round trip
longer. A check is an ordinary read: each page reports since when it has been unchanged.
