# Restoring at scale

*2027-01-08 · operations · current*

[The first archive](continuous-backup.md) was restored by one process, which began its load afresh if it was interrupted, and renamed collections one by one in view of applications. One cursor fed it.
The slices of time below have since given way to [a feed for each group](change-feeds.md).

## What was chosen

Only the chosen designs were built. The alternatives were rejected by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| Sharing an archive among machines | The archiver stores documents and events in 32 buckets, by the hash of `_id`. Quiet buckets share a chunk | Each machine filtering all of it: a day's events at the target's peak are 6 TB. Sharing by group: a document's events follow it from group to group |
| Where progress is kept | A collection in the staging database, which the role `restore` may read | A local file, which dies with its machine. The archive, which may be read-only |
| Trusting that progress | Not at all. Duplicates are ignored, and the sum of all machines' digests decides | Counting exactly, which needs the note and the batch in one transaction |
| Hiding a restore that is half done | Close every name, then rename. A client sees all old, errors, or all new | Renaming many collections at once, which needs a second commit protocol in the catalog. Making clients wait, which is for ever if the restore dies |
| More than one cursor | Slices of a segment's time, each through its own router thread | A command that passes on one group's rows. The archiver would have had to repeat the merge's rules for groups that join, leave and are lost |
| Outcomes | A retryable write's row has its ID. Certain outcomes are listed again, in at most a tenth of the time | Calling a retryable write aborted because its events are later. One of its statements may have run earlier, as a transaction under the router's ID |

## Figures

`benchmarks/archive.py`, with two groups and 476 MiB, on 16 cores of a shared machine, with the `quick` profile. Each is a single run.

| Stage | Seconds | MiB/s |
|---|--:|--:|
| Catching up with 526 MiB of events | 3.3 | 160 |
| A base | 2.4 | 200 |
| Reading, folding and verifying | 2.7 | 180 |
| Loading | 4.4 | 108 |
| The whole restore | 11.2 | 43 |

**Loading misses the aim of 100 MB/s for each group by half.** Into a cluster that was recording changes it was 42 to 60 MiB/s in all. There each primary's thread took 6 CPU-seconds for its 238 MiB,
of which fresh pages were 16%, copying 13%, and nothing else over 5%. So the next step is not tuning: groups would have to be sent finished table files.
The other 4 s of a restore, for definitions, digests and outcomes, were not broken down. Nothing was run on several machines, or with more than three groups.

The check of what was loaded sent every document through one router thread, at about 200 MB/s, which would be four hours for 3 TB. It now takes a thread for each group.
That, and uploading four chunks at once, gained nothing that two groups and a local directory could show.

The drill passed twice with all this, on a machine whose load was 40 to 80. The last restorable second was at worst 11.6 and 7.5 s old in calm, but 37 and 25 s after kills. In the first the main job itself was starved.

## What went wrong

- A placeholder could not be made in a database whose name differs from another's only in case. An existing test caught it.
- The test of a lost group hung once, and passed 36 times afterwards on the same build. Its output was lost. With `holdChanges` slowed by a relay, the archiver took its new base within one round, and then never printed `Following`,
  which that test waits for. That is mended, and is the likely cause.
