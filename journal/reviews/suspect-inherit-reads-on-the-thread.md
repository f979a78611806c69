# Suspect: a successor reads documents on its own thread

*2027-01-05 · testing · record*

**The suspicion.** Taking over prepared transactions read each one's documents on the primary's thread. On a cold disk, many small transactions might keep it silent until it was deposed, and its successor likewise.

**It was true, and [an earlier fix](../bugs/limits/bug-prepared_transactions_depose_every_successor.md) ended it.** `shard/src/successor.rs` now reads documents and sessions only from memory. What it lacks is fetched by other threads, a turn's worth
together, while heartbeats go on. `a_successor_takes_over_prepared_writes_without_waiting_for_their_documents` counts the reads, and finds that the thread waits for no document.

**What it still reads there** is bounded for each turn, however many transactions are prepared: definitions and prepare records, which lie in order, with one small row for each record; and one turn's documents, if they have been
evicted three times running after being fetched. This was settled by reading and by that test, and not on a slow disk.
