# Continuous backup

*2027-01-08 · operations · current*

A wrong `deleteMany` could be undone only as far as the last backup, and a disaster lost up to a day. The aims were to lose at most 15 s, to restore any second, and never to give a transaction a false status.

## What was chosen

Only the chosen designs were built. The alternatives were rejected by reasoning, and have no figures.

| Question | Choice | Rejected |
|---|---|---|
| Where a segment ends | At a time from `holdSnapshot`, where the catalog and the outcomes can be listed too. A base is then only the documents of some segment's time | At a resume token. A listing at such a time can fall inside a handover |
| Objects | Chunks of 16 MiB, each uploaded, encrypted and checked whole | A backup's files. They need multipart uploads and streaming encryption, or a local copy |
| Who writes next | Whoever creates the next number. After `AlreadyExists` the bytes are compared, since a retry can meet itself | A lease, which needs clocks |
| `admin` and `system.js` | The stream option `forBackup` | Copying them with each segment. A transaction that wrote to one would be restored in half, and a rename out of `admin` would be empty |
| Folding | Hash partitions by `_id`, divided again above 64 MiB. Documents are in memory, and events stream past | An external sort. Events are in order already, and the restore needs no order |
| Definitions between segments | Replay the events, but take the next listing's wherever no event intervenes | Events alone, which lack boundaries and removed options. Listings alone, which miss a collection that was made and dropped in between |
| A base on several machines | By groups, with the first machine taking over in the end | Waiting for each, which lets one dead machine stop all bases |

### Outcomes

Events name transactions, but not retryable writes. With events alone, a driver's retry of a restored `$inc` would run again.
So each segment lists the outcomes that are possible at its time, and stores how that differs from the last listing. Events then make transactions certain.

The reverse, calling a transaction aborted because its events come after the restored time, was left out. It is right only if no other write under that number came earlier, which events cannot show.
The price is `OutcomeUnknown` for up to one segment's commits. Putting the session and number in every change's row would remove both that and the listing.
It removed only the first: see [restoring at scale](restoring-at-scale.md), which also has later figures. The listing has since been replaced by [a log of changed outcomes](following-the-ledgers.md).

## Figures

All are from single runs of the `quick` profile at idle priority, on a machine that was shared with builds.

| The drill: three groups, 2,000 writes/s | Load average 50 to 100 | About 25 to 55 |
|---|---|---|
| The main job's p99 for a move | 32 s | 0.22 s |
| Worst age of the last restorable second, in calm | 12.3 s | 5.3 s |
| The same, in the 6 s after each of five kills | 37.3 s | 5.9 s |
| Reading and partitioning the archive | 386 MiB in 2.6 s | 303 MiB in 2.2 s |
| Applying the changes | 0.6 s | 0.8 s |
| Loading | 285 MiB in 2.1 s | 238 MiB in 4.3 s |
| The whole restore | 36 s | 13.5 s |

Both runs passed both comparisons. In the first the cluster itself was starved, and the aim of 15 s was missed. A third, with everything on four cores, passed with ages of 5.4 and 6.3 s.

An idle segment takes 0.6 KB. It took 0.18 s with no sessions, and 0.67 s with 50,000 in the ledgers, so at about 500,000 the listing would fill the 5 s (an extrapolation).
A restarted archiver caught up with 160 MiB of inserts in 2.1 s, in 99 MiB of memory. Folding that archive took 235 MiB.

So one archiver is at about the 70 MB/s of the target's peak, with no slack, and that is with large events. A restore is one process, and far from 100 MB/s for each of sixty groups.
Both need a command that passes on one group's changes unmerged, and the restore needs a staging database that several machines can fill.

## What went wrong

**The loss of a group made no gap.** The test for `--lost-group` waited in vain for error 286. The archiver calls `holdChanges` after each segment, so one was pending while the group was away.
It had listed the group as never lost, and was sent again to the successor, which then vouched for a history from time zero. Any stream that was opening would have done the same, to all streams.
Now only a group that is joining is told that it is the original. The request still does not name the incarnation that it is for.

Reading the code found two more things that a stream hides: the positions in a capped collection, and what a `$out` had written before the base. Replaying events also made a time series' hidden index as if it were a user's.
Only comparing definitions from the middle of a segment showed that.
