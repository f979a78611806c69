# An archive reads each group's changes apart

*2027-01-10 · operations · current*

The archiver read one change stream of the whole cluster, in up to four slices of time. A study of Waybill at size gave it 196,000 events a second, beside a peak of 103,000, and no further machine could add to that.
A standby cluster needs each group's changes too. This replaces the choice of slices in [restoring at scale](restoring-at-scale.md), which feared that a client would have to repeat the merge's rules for groups that come and go.

## What was chosen

Only the chosen designs were built. The others were rejected by reasoning, and have no figures.

| Question | Choice | Rejected |
|---|---|---|
| What a feed is | The changes that *committed* in a group. A position names its group, so a feed leaves out adopted rows, and a router finds a removed group's by an ordinary merge | The rows that a group *holds*. A reader would meet some twice, and miss others if it had read an heir just before the adoption |
| What groups are asked | `ReadChanges`, as streams do. No message is new | Reading from a secondary. It needs a read index for each page, to save a primary about 5 µs an event, or 3.5% of a core on a hub |
| Which feeds a segment needs | All that there have ever been, less those that had ended by the previous segment, which records them | Those that are listed now. A group can come and go within one segment |
| Order | A restore sorts each partition by position. One document's events that do not fit in memory are divided by time | Merging chunks as they are read, which holds one for each group. Sorting in the archiver, which is the merge again |
| How machines meet | In the store: a plan for each segment, and a claim for each share | In the catalog, which would add writes to it every few seconds. Each machine cutting its own segments, when a restore needs one time for the catalog and the outcomes |
| A machine that is late | The first copies that share itself, 2 s after its own, and 5 ms more for each MB of that | Waiting, which lets any machine stop the archive. Always racing, which stores the events twice |
| A rolling upgrade | The old stream, until `finalize`. Earlier routers have no feeds, and earlier restores cannot sort | Stopping the archive meanwhile |

No model was written. A claim only saves work: a segment lists one copy of each share of one immutable plan, and any two copies have the same events.

## Figures

The main job ran flat out on twelve groups while no archiver ran, and left 352,000 events of 0.9 KB. Each archiver then caught up from the same archive, in a directory in memory, as in `benchmarks/changes.py`.
The times include its start. The `quick` builds ran alternately, with the cluster and the archivers all on ten cores of a virtual machine whose other cores were overloaded.

| Events a second | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| One stream in four slices, as before | 227,000 | 185,000 | 163,000 |
| Feeds, one process of one thread | 98,000 | 96,000 | 93,000 |
| Two such processes | 159,000 | 152,000 | 148,000 |
| Four | 246,000 | 227,000 | 239,000 |
| One process of four threads, the default | 263,000 | 257,000 | 216,000 |
| Two such processes | 328,000 | 257,000 | 208,000 |

So feeds alone gained 16 to 39%, and four processes gave 2.5 times what one did. **The aim of 300,000 was reached in one run of three.** An event costs a router 5 µs, a primary 5 and the archiver 7,
so these ten cores were the likely limit. Nothing was run on separate machines. Sixty groups on the same ten cores made too few events to time.

The point-in-time drill, with `--machines 3 --reshape` at 2,000 writes a second, kills primaries, routers and the first archiver, pauses, doubles and kills the others, moves a range, adds a group and removes another.
The last restorable second was at worst 5.7 s old in calm, 6.6 under kills, 7.6 while reshaping and 8.7 while routers hung. Both restores were exact.

One archive was taken from 0.4.0 through a rolling upgrade, beside transactions that changed shard keys. It had no gap, and eight of its times equalled snapshot reads. Release 0.4.0 accepted the six from before `finalize`, and refused the others.

## What went wrong

**The first version read each feed to its end before the next.** After a long absence, the last groups could then lose their oldest changes while the first were being read, where the stream had kept ahead of them all.
Reading the code found that, and no test stages it. The feed that is furthest behind now goes next.

**The drill passed once, and then failed with a lag of 15.6 s while routers hung.** The first machine gave the others as long again as its own share had taken, and that included 4 s of waiting for a router.
Its logs were not kept, so the cause is inferred. Staged with relays, such a segment took 10.0 s, and 6.0 once the wait followed the share's size instead. The figures above are from the one run after that.

**A first comparison showed a gain of nine times.** The old archiver had been given a new archive, taken its segment for damage, and spent five seconds on a new base.

## S3

A chunk of over 10 MiB now goes in parts of 5, since each request has 30 s. The library cannot make that conditional, so only chunks do it: their names are random. Pruning deletes in bulk. Neither was timed.
