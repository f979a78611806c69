# Pipelines: joins, partial groups and one memory budget

*2027-01-04 · queries · current*

Stages used to push documents down a chain in one call. Such a call could not wait for another collection, pause for
other clients, or stop when a batch was full: three `$unwind`s made everything at once. Every document travelled to the
router, and each stage had its own 100 MiB, so nothing bounded a router as a whole.

## What we chose

**Stages are pulled, one document a step** (`pipeline/chain.rs`). We thought of making each stage an async function. But
a cursor moves between threads and our futures cannot, and a thousand stages would be a thousand frames deep. So stages
are plain data, and one loop moves up and down them. It pauses after about a millisecond's counted work.

**Variables are written into the query as constants** (`variables.rs`). Sending them along would have touched every
message and every parser. This way groups never hear of them, and `$expr` on a variable uses an index. The price is that
a `$lookup` parses its pipeline for each document.

**Groups run stages on each page**, and still keep no cursor. A partial group has the form that spilling uses too, so
both are tested by running every recorded pipeline with a limit of 0 bytes. A primary must not stay busy, so when a
document costs over a few milliseconds, or fails, the page goes to the router untouched.

**A join is batched when it rests on an equality**: one `$in` for up to 2,048 documents, shared out by key.

**One budget for the router**, with sorts spilling at half of it and cursors refused at three quarters. A limit for each
stage or cursor cannot bound their number. Scratch files are written from the router's thread, 256 KiB at a time, into
the page cache; a disk that stalls would stall that thread.

**A join picks its time before it reads.** A scan's time is fresh only for the documents that it examined, so a join at
that time could miss an acknowledged write to the other collection. One more round asks each group first.

## Numbers

Five groups on a 32-core machine that was busy with other work, so only the ratios mean much. Medians of three runs.

| | Seconds |
|---|---|
| `$group` of 200,000 documents into 50, partial in the groups | 0.13 |
| The same on the router, with only the needed fields sent | 0.28 |
| `$lookup` for 5,000 documents, on an indexed field, batched | 0.17 |
| The same by `$expr`, batched | 0.22 |
| The same, one search for each document | 1.77 |
| `$graphLookup` for 5,000 documents, reaching 41,720; not batched | 7.2 |
| `$out` and `$merge` of 200,000 documents | 3.2 and 4.1 |

## What went wrong

- A test that watches the router's peak memory found it at 1.3 GB with a budget of 32 MiB. An excluding projection made
  room for its whole input, and a batch counted only what was left. That was as true of a plain `find`.
- A reader failed with "query plan killed" when `$out` replaced its collection between two pages. A read that has shown
  its client nothing now starts again.
- Partial results ended with a marker byte, so they were not BSON, and links began to check that they were. Both changes
  passed their own tests.
