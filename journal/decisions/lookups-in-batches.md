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

So the aim needs several threads for one stream, or 400 MB/s through one. Until then, a stream for each collection divides the work.

## Reading ahead

In a release build an event with a lookup took 21 µs: 12.5 in the router, about 5.5 in PyMongo, and the rest in waits for the groups. Those ran one after another, and the aim allows 6.7 in all.

So when a batch leaves a stream far behind, a task now reads the next round of changes, and the first documents that it needs, while the client takes that batch.
The task works on a copy of the stream's place. If it fails, takes two seconds or finds memory short, its work is dropped and the stream reads as before.
Rendering whole batches ahead was rejected by reasoning: it would move the stream's token and run its pipeline with no command to take the errors.

These are `quick` builds on eight cores and twelve groups, with 14,000 to 46,000 events. Other work kept the machine's load at 40 to 87 on 32 cores, so only neighbouring runs can be compared.
The first row starts a cluster for each run. In each of the others, an old router and a new one took turns on one cluster, and the first of those had a draft of the change.

| Thousands of events a second | Lookups, before | After | Plain, before | After |
|---|---|---|---|---|
| `benchmarks/changes.py --seconds 18` | 40; 25; 30 | 47; 30; 40 | 74; 62; 63 | 116; 71; 90 |
| One cluster | 31; 37; 32; 42; 45; 41; 37 | 41; 42; 46; 50; 49; 44; 48 | 102; 103; 93 | 139; 144; 113 |
| Another | 30; 31; 20; 28; 20; 24; 29; 25; 17 | 31; 28; 33; 32; 39; 38; 28; 23; 21 | 46; 41; 39 | 59; 61; 54 |
| A third | 48; 51; 52; 46; 31; 37; 29 | 57; 61; 53; 49; 34; 42; 35 | 69; 62; 64 | 72; 96; 108 |
| Twelve streams at once on the third, in all | 105; 82; 78 | 97; 86; 89 | | |

One stream with lookups was quicker in 23 of 26 pairs, by 17% in the median pair. A plain one was quicker in all 12, by 39%. Twelve at once neither gained nor lost clearly.
**The gain with lookups is smaller than the spread of the runs, and the aim is still missed by more than half.** So the manual keeps its figures.

Three smaller ideas were tried behind temporary switches, without reading ahead, in five alternating runs. The unchanged build gave 36 to 51. None was kept.

| Thousands of events a second, with lookups | Range | Median |
|---|--:|--:|
| No sharing of lookups between streams, which had seemed 6% of the profile | 37 to 50 | 40, as before |
| That, with rounds and lookups a quarter of the size, to fit the core's cache | 25 to 36 | 28 |
| That, with rounds of 4 MiB and lookups of 12 MB | 37 to 41 | 40 |
| That, with lookups of 12 MB alone | 38 to 48 | 44 |
| That, with an allocator that never returns pages | 35 to 53 | 46 |

The router's 12.5 µs now bind, at 80,000 a second. System calls are 22% of them, rendering 16%, decoding the groups' replies 8% and the merge 8%.
`tests/test_change_streams.py` runs a failover and resumptions through streams that read ahead. No simulator run was made with this change.
