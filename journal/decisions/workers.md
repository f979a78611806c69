# Workers draft, and one thread decides

*2027-01-08 · speed · current*

## The problem

One group stopped near 10,000 writes a second with its primary's one thread full and the rest of the machine idle. A profile put 60 to 70% of that thread in
work that decides nothing: decoding, planning, loading and editing. Scans had the opposite trouble. To spare live requests they rested after every 63 rows, so
400 point reads a second slowed a report eightfold on an idle machine.

## What was built

The overlay's rows and the cache of documents went behind locks, so that any thread can have the same `View` as the deciding one. Then there are two jobs.

- **A draft** is made before the deciding thread has seen the message. That thread runs the request as ever, and takes the plan, the parsed update, the new
  document, its index entries and its delta from the draft only if their inputs are the same objects. So the rules of locks and snapshots are written once.
- **A page** is read after its read has been admitted. Later pages take 8,000 rows, and sixteen may be under way. They run on one thread instead of
  `worker_threads` while the deciding thread spends a tenth of its time waiting for a processor.

A turn with fewer than 16 messages hands nothing over, and no thread is started until it is needed. A job that lasts a second stops the deciding thread too,
and the watchdog names its request, so a request that hangs or crashes a worker ends as it did before.

## Options that were weighed, and not built

| Option | Why not |
|---|---|
| Admit a write first, and give the worker a copy of its inputs | The deciding thread would have to decode, park the request and run it twice, and would still fill and evict the cache |
| Lend the whole shard to the workers for a part of each turn | No locks, but the deciding thread stands still meanwhile, and waits for any worker that loses its processor. Scans need the other design anyway |
| The overlay as frozen runs, or a persistent tree | A snapshot for each batch means dozens of runs to search, or a path of nodes copied for most writes |
| A lower priority for the threads that scan | They take locks that the deciding thread needs, RocksDB's among them |

## Races that the design had to close

The simulator runs each job whole, at a random step. The first four of these happen inside a job, so `crates/shard/tests/shard/workers.rs` stages them by hand.

| Race | Remedy |
|---|---|
| A version is replaced while a worker loads it, and the old one is cached | Writes to a table are counted. It is cached only if none has touched its key since |
| Rows leave the overlay after a scan of the store was opened | The overlay is read first, and the store's scan is opened again if any have left |
| A document is inserted into a run of dead ones that a worker is about to note | As the first |
| The horizon passes the read's time, or its index is dropped | Both are checked again when the page comes back |
| A commit beneath the page's time, of a document that fails its filter, is staged while it is read | A kept page heeds every entry gained since its read was admitted |
