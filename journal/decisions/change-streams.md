# Change streams

*2027-01-08 · operations · current*

Nothing could feed tracking or billing, and continuous backup needs the same ordered feed. The aims were a p99 of 50 ms from commit to event, no cost while nobody watches,
at most 10% of the main job's CPU while recording, and work in primaries that follows routers and not watchers.

## What was chosen

Only the chosen designs were built. The alternatives were rejected by reasoning, and have no figures.

| Question | Choice | Rejected |
|---|---|---|
| Where rows live | A prefix of the records table | A column family of their own, which an older build could not open |
| What an update stores | Its `updateDescription`, made exact to the byte | That and the byte delta. Pointers to versions would tie retention to five minutes of history |
| How routers learn | One request to each group every 15 ms, shared by all streams | Long polls. Any steady traffic makes every group resolve each round anyway, so they save only in a wholly idle cluster |
| A row's name | The namespace, when it is staged. While recording, a rename waits for its source's prepared writes | The id alone. A router would need the whole catalog as of any token's time |
| A removed group's rows | Copied to the catalog's group, under keys that name the old group, so the merge drops repeats | A data group, which can be removed in its turn |
| A group out of reach | Empty batches | A resumable error. Drivers resume once, and that `aggregate` would fail too |
| Age | Monotonic time with a primary | Cluster time, which an accepted loss moves by an hour, and a wrong clock by years |
| A transaction's last event | Marked after the pipeline | Before it, where a `$match` would drop the mark |
| Named consumers | They report their own place | The cursor's place: sent is not processed |

A replacement must survive a prepare as such, so it has a variant of its own in the prepare record. That is written only while recording, and stores the whole document.

## Figures

`benchmarks/change_streams.py`, on 16 cores of a machine that was shared with builds, with the `quick` profile.

| Main job, five groups, 4,000 writes/s for 7 s | Writes per CPU-second, three alternating runs |
|---|---|
| Not recording | 897, 902, 891 |
| Recording, with no reader | 892, 846, 930 |

Flat out they were 1,087, 1,167 and 967 against 1,083, 1,011 and 1,105. Both times the means differ by 1%, and runs differ by up to 20%, so this cannot prove the aim of 10%.
The runs are also too short to include compacting the rows.

| Otherwise idle cluster | Acknowledgement to event, p50 and p99 of about 400 | Cores in all nodes, before and while streams wait |
|---|---|---|
| 5 groups, 1 stream | 9.8 and 18 ms | 0.07, 0.14 |
| 5 groups, 1,000 streams on two routers | 10.0 and 25 ms | 0.07, 0.21 |
| 60 groups, 1 stream | 10.8 and 20 ms | 0.53, 1.37 |

So each router that has streams costs each group 1.4% of a core. With dozens of such routers that would matter, and one router should then read for the others.

Beside the main job at 4,000 writes/s the median was 20 to 24 ms, and the p99 of about 270 events was 64, 38 and 43 ms. So the aim was missed in one run of three.
The guess was that rows wait a whole period for a busy group's resolved timestamp, which trails by a commit. Asking again after 4 ms took 1 ms off the median, and gave a p99 of 46 ms in both runs that alternated
with the last two, so it was taken out again. Not tried: a page waits for all that its primary has staged, and need wait only for what it shows.

One pymongo client that was behind read 111,000 events, or 105 MiB, in 1.9 to 2.4 s.

### Later, for the lag

Writes no longer wait for their events in the benchmark, so they come at any point of a round. Beside 4,000 writes/s, on the same shared machine, each cell is one run's p50 and p99 in ms.

| | Before | After |
|---|---|---|
| 1 stream, alternating | 24 and 55; 29 and 55 | 17 and 35; 24 and 56 |
| 1 stream, when the machine was less busy | | 12 and 24; 15 and 30 |
| 1,000 streams on the job's pallets, each with a `$match` | 73 and 143 | 27 and 57; 22 and 44; 29 and 58 |
| Routers' cores for those, beyond the job's | 1.6 | 0.5 to 0.7 |
| 60 groups at 300 writes/s | | 11 and 21 |

A page now waits only for the rows that it shows, and a group that holds rows back is asked again every 3 ms. Those two were timed only together. The earlier try at asking again probably gained nothing because
each request waited for a round of replication. The thousand gained from a third change: an event is rendered once for all their filters. That copy is not counted in the tail's 32 MiB.
Primaries used 2.1 to 2.3 cores with a thousand streams, and 2.0 to 2.7 with one.

With `retentionMiB` at 16, so that history is also let go, writes per CPU-second were 870 and 926 without recording against 860 and 863 with it, in runs of 12 s. In 35 s they were 891 against 836.

## What went wrong

**An insert may write over an orphan.** Its edit then has a document before it, and was recorded as an update of something that no client could see. Reading the code had missed that, and so had the first 64 seeds.
It takes a range move and a change of shard key back into the donor before the sweep. Recording now asks whether the group owns the earlier document.

An aborted transaction's provisional collection is dropped like any other, which would have invalidated its watchers. Its entry now says that it was never used.

**A request that was sent again could hide a loss.** `RecordChanges` carried the router's clock, and whether the group had never been lost. One that was stuck from a group's joining until its loss told the successor
that its history began at zero. One that was stuck until an old disk was vouched for gave a clock beneath the lost writes. Both were staged, and each was a silent gap for every stream.
Refusing to send the request on to a successor would have mended only the first. Now a primary answers with a nonce, and believes only what the catalog has said since. That costs two round trips, once.

Add `WATCHED_SEEDS` to any of the simulator's seeds, and clients follow its stream under faults. Each of the six new rules is caught within 24 seeds of being switched off.

## For an archiver

Be a client. `holdChanges` gives a token; take the base at a later snapshot time; then watch the cluster from the token with `showExpandedEvents`, and leave out the events up to the base's time.
Every event earlier than the time in a `postBatchResumeToken` has been sent, so that is where to cut a file. Store it, and then call `holdChanges` with it. Fold by `collectionUUID` and `documentKey`.
Error 286 means a new base. A cluster's stream leaves out `admin`, `system.` collections, users and transactions' outcomes.
The archiver has since outgrown one cursor, and reads [a feed for each group](change-feeds.md). Lookups now go [in batches](lookups-in-batches.md).
