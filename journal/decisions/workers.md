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

A turn with fewer than 16 messages handed nothing over ([they now wait until the thread is full](work-per-request.md)), and no thread is started until it is needed. A job that lasts a second stops the deciding thread too,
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

## What they gained together

One group of three on an idle machine with 32 AMD EPYC cores, real syncs, `make quick` builds and `waybill bench`. Old and new ran alternately, three times each
for 5 s. Cells are medians, with ranges.

| | Before | After |
|---|--:|--:|
| Flat out, 512 clients, four times a 48 MiB cache: writes a second | 6,350 (6,005–6,858) | 9,559 (9,437–10,854) |
| Writes per CPU-second | 2,003 (1,857–2,132) | 1,704 (1,659–1,856) |
| Median write and move, ms | 35, 82 | 22, 80 |
| At 2,000 writes a second: writes per CPU-second | 933 (919–996) | 939 (913–963) |
| Median write and move, ms | 1.8, 9.1 | 1.8, 8.9 |

## What each change gained

All of these are `make quick` builds on a shared machine with two or three runnable threads for each core, and data on tmpfs. The deciding thread waited for a
processor for a third of its time, and everything cost about twice what it does alone. So compare only within a row.

| Change | Measure | Before | After |
|---|---|--:|--:|
| Drafts, and first pages on workers (`worker_threads` 0 against 8) | Deciding thread's µs a write: one group flat out, 512 clients, four times its cache | 147 | 83 to 93 |
| | Writes a second | 3,950 | 5,270 to 5,400 |
| | Writes per CPU-second, whole cluster | 2,240 | 1,990 to 2,040 |
| | Median write and move, ms | 58, 119 | 38, 144 to 151 |
| Later pages on workers | A sum over 100,000 documents beside 400 reads a second, ms | 3,639 | 164 to 215 |
| | Four at once, beside the same | 11,104 | 187 to 251 |
| | Four at once, with nothing beside | 534 | 186 to 245 |
| | One, with nothing beside | 137 | 200 to 214 |
| One rest for every eight live requests, in place of one after any | `updateMany` of 20,000 beside 400 reads a second, ms | 3,206 | 510 to 536 |
| | `insertMany` of 20,000, likewise | 2,120 to 2,701 | 358 |
| The overlay's keys within its tree's nodes | Share of the deciding thread in adding and removing rows, one profile each | 8.9% | 6.5% |

Three rows got worse. Workers cost a tenth more CPU in all while they are in use, which is why a quiet primary does without them. Flat out, with a fixed number
of clients, moves slowed while all else quickened: a guess is that they gained more from passing a long backlog than a short one, and the idle machine did not show it. And a lone scan was slower;
the old build was run once, and the cause was not found.

## What is left

The target was three times the writes, for half the CPU. Writes rose by 1.5 times, and flat out each costs a sixth more. The deciding thread's profile is now flat:

| Share of the deciding thread | |
|---|--:|
| Sockets, and encoding replies | 12% |
| Staging edits: the overlay, the cache, the listing by shard key | 11% |
| Transactions' claims, mostly reads of RocksDB that no cache spares | 11% |
| Checking each statement and point read against its document again | 8% |
| Waking workers, and waiting for their locks | 4% |
| Parking in the backlog | 4% |
| Removing applied rows | 4% |

We had guessed that only a third of the thread was serial. But a document that a worker has loaded is cold in the deciding thread's cache: reading its length
alone is 2% of that thread. Allocating and freeing are 12%, spread through the rows above.

Caching claims, and giving the sockets to workers, would remove about a quarter, and reach about twice the old rate. Three times therefore needs lanes under one log, which
divide every row of the table but the first. Plans kept by shape were not built. They would now save the workers' time, and a quiet primary's.

## A seed that failed

`joins_out_expiry_and_backups_keep_the_promises` failed for lack of progress on seed 250000026, just after the overlay's keys were moved.
Expiry found nothing overdue, and no page showed an overdue lease. But the closing `find`, two documents to a page, began again every 1.6 s and never ended.
That seed has a 10 ms network and misses three reads in ten, and the simulator gives each of a job's two steps up to the network's delay. So each small page
probably paid for several trips to a worker. [A check](../reviews/check-of-workers-and-the-direct-log.md#seeds-of-the-simulator) bore that out: a quiet primary now keeps a cold scan's pages.
