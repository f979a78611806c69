# A stream looks up its documents in batches

*2027-01-10 · operations · current*

`updateLookup` ran one query for each update, sixteen at a time. A study of Waybill at size gave such a stream 34,000 events a second, and a plain one 150,000, beside a peak of 103,000. The aim was 150,000 with lookups.

## What was chosen

A stream takes up to 4,096 events ahead, and sends each group one list of `_id`s for each collection. A busy document is read once. Each document goes to the updates whose whole key it has, since the list matches twins too.
The number of updates follows the sizes of the last documents, towards 3 MiB. Whatever a batch cannot settle is looked up singly, as before: a key from before the sharding, a stale route, a collection that has gone.

| Rejected by reasoning | Why |
|---|---|
| More single queries at once | Each costs its router and its group the same |
| Groups add the present document to a page of changes | The range may have moved. The page is shared with streams that want no lookups, and it needs a new message |
| Record every update's document | It triples the history, for every user |

## Figures

One stream caught up with 113,000 of the main job's events on twelve idle groups, as in `benchmarks/changes.py`. With lookups an event has 2.7 KB. The `quick` builds ran on ten cores of a virtual machine whose other cores were overloaded.
It was much slower than the study's: see the first row.

| Events a second, in alternating runs | Plain | With `updateLookup` | Router's and primaries' µs for each, with lookups |
|---|---|---|---|
| Before | 90,000; 86,000; 97,000 | 9,300; 10,000; 9,000 | 57 and 146 |
| After | 110,000; 106,000; 118,000 | 50,000; 46,000; 50,000 | 15 and 15 |

Batches alone, when the machine was busier still, took it from 9,500 to 35,600. Rendering with fewer allocations then took the router from 18.8 to 16.5 µs an event, in single runs that did not alternate.

**That is five times as fast, and misses the aim.** A stream with lookups went from a tenth of a plain one's pace to 44%. On the study's machine that share would be 66,000 a second, and the same gain 170,000. Neither has been measured there.
On sixty groups the share was 31%, in one short run on the same ten cores: the same updates make five times as many batches.

## What is left

A stream is served by one thread of one router, and that is now busy three quarters of the time. Its profile is flat: copying is 13%, checking that documents are well formed 8%, and nothing else reaches 4%.
Our guess was that rendering's small allocations were a third of it, and they were about an eighth.

So the aim needs several threads for one stream, or 400 MB/s through one. Reading the next batch while the client takes the last would gain a quarter at most. Until then, a stream for each collection divides the work.
