# Nothing grows without bound, but status

*2027-01-04 · operations · current*

We read through everything that a process keeps, and asked what removes it. [operating.md](../../docs/operate/runbooks.md)
has the answers. Versions, votes, outcomes and the replication log were bounded already, and receipts [had just been](late-copies.md).
These were not. All were found by reading.

| What grew | Now |
|---|---|
| Versions, behind a cursor that is read slowly for ever | A pin holds for 48 hours. We first chose 6, which a backup of terabytes would outlast. |
| Deleted documents past 10,000 a second in a group, and idle sessions past 2,000 | Clearing up runs ten times as often once it is a whole cycle behind. Always hurrying would cost latency after each `deleteMany`. |
| A router's sessions: half an hour of them, or 18 million at 10,000 new ones a second | Past 50,000 it keeps them for a minute. The groups know every outcome anyway. |
| A router's routes, dropped collections' too | Those unused between two sweeps go. A stale route was always safe, and a missing one needs only the catalog. |
| Each dropped collection's definition, in its groups' memory and stores | One bit, since a paused router could otherwise install the collection again; and [later](changes-under-load.md) none. |
| Each name ever used, in the catalog | See below. |
| Log files, and the marks of deleted clusters | Rotated; cleared by the next `cluster up`. |
| A router's memory while adding a group, which read every fence at once | A page at a time. |

**Dropped collections' entries.** An entry outlived its collection to give the next one three numbers: a revision, the
earliest time that can be read, and the age below which a retry is refused. Keeping the greatest of each over all deleted
entries serves any name. The obvious way, to read that bound and then insert, is wrong: a router could pause in between
while the name is created, written, dropped and forgotten, and then start too low and apply a late copy twice. So a name is
first claimed, and the bound is read afterwards. A new name costs two more writes to the catalog. The price for clients is
that a retryable write with an old cluster time, or none, is sent back once by any collection made after the first
forgetting. With lifetimes cut to seconds, 40 clients created, renamed and dropped collections through 15 kills of primaries,
and all 2,397 reads matched their models.

**Fences stay.** A fence is the permanent record that an ID was called aborted, for groups that do not exist yet. Removing it
would let that ID commit in one of them. Only an `aborted` answer without a recovery token makes one.

**What status costs.** Bytes for one transaction in one copy of one group, from 500,000 through a real primary and store:

| | LZ4 | Zstandard in the last level |
|---|---|---|
| Long-lived sessions, a fortieth of whose numbers come to this group, as with 60 groups | 3.40 | 2.06 |
| The same, a fifth | 0.82 | 0.56 |
| A new session each time | 27.0 | 23.6 |
| Status asked of an unknown session | 21.4 | 18.4 |

We had been saying "one bit". That is true only of a group that sees all of a session's numbers; with 60, each group's blocks
are nearly empty. We took Zstandard, which changes no format of ours. Peak in every second of a year is then 6.6 TB in one copy,
or 110 GB a group, and 76 TB if no session is used twice. That is small beside the same year's inserts, but twice what a group is
sized for. Most of it is for retryable writes, whose status nobody is likely to ask for; promising less for those would be
the next saving.

**Runs.** [Half an hour of churn](../measurements/earlier-builds.md#a-long-run) was level in nodes and routers, and left the catalog's
buffer still filling. So we ran nothing but creates and drops, 82,000 in seven minutes. The catalog's primary stayed between 81
and 90 MiB from the second minute, with a store of 2 to 4 MiB. The group's primary rose from 58 to 120 MiB,
and was still rising. We guessed at RocksDB's range deletions; flushing after every thousand changed nothing, and was taken
out. With `cache_mib` at 1 in place of 16, it stayed between 60 and 69 MiB from 15,000 drops to 80,000. So the growth seems
to be the cache filling, with tiny documents that cost it several times what it counts. We did not run the larger cache until
it was full.
