# An archive follows the ledgers

*2027-01-10 · operations · current*

[Packing the ledger](packing-the-ledger.md) has since replaced the whole listing, and lets bases share it.

A group keeps a ledger row for each 512 numbers of a session, for good. On 60 groups the peak adds about 8,200 rows a second. Each segment of an archive listed them all, one group after another, and stored the
difference. A study of Waybill at size found that this breaks the promise to lose under 15 s about five minutes into the first peak.

## Options

Only the last was built. The others were rejected by reasoning, and their figures are estimates.

| Option | Verdict |
|---|---|
| List everything, from all groups at once | It gains a factor of 60 at most, so the promise fails after five hours instead |
| Take outcomes from the change stream | A write that changes nothing has no event, and would run again after a restore |
| Scan only the live sessions' rows | It misses closed blocks, and whatever fell idle while the archiver was away |
| Keep the changed blocks in the primary's memory | Every election costs a whole listing |
| Put a time in every ledger row | It changes a stored type, and finding the recent rows is still a scan |
| **Log which blocks have changed** | Chosen |

## The design

**The log** has a row that names a block, in the entry that commits to it. Its reader looks up the block's present value, so a block is logged once between two readings, however many writes it takes. The log begins at the first
reading and keeps five million rows. It deletes itself once they have all gone unread, so a cluster with no archive pays nothing, and nobody has to release it. Rows are numbered from the time, so a bookmark into an
earlier log, or a lost group's, is refused.

**The catalog's documents** are in the same log. A restored cluster has as many of them as its source had rows. A mere count of their changes would have had every segment list them all during any restore.

**Bookmarks are in the segment**, one for each group, and each group has a command and a connection of its own. So a restart reads nothing again, and groups can later be shared among processes. The catalog is asked last,
because it takes over a removed group's ledger.

**Blocks only gain numbers**, so a restore takes their union, across segments and groups, and writes each once. What can be taken back is listed whole in each segment: prepared transactions, and the naming of sessions.

**A base needs a whole listing, from before its time.** The first plan made it beside the base's documents. But ledgers keep no times, so that would have called later commits certain. It is now made first, on its own thread,
while segments go on. The next segment takes it up, and becomes the base's. Its chunks have an earlier number, which pruning allows for. Building it from the previous base was rejected, since damage would pass from base to base.

**A loss takes certainty back.** The next segment then waits for a whole listing, as it must for the gap anyway. A repair gives certainty back, so it begins a listing in the background.

Until the upgrade is finalised the archiver lists as before, and 0.4.0 can read what it stores. That code goes with the gate.

## Figures

Eight idle groups with 200 documents, aged by skipping transaction numbers. These are single runs of the `quick` profile, on 28 shared cores whose load was 35 to 52.

| Rows | Time at the peak | Between segments, before | After | Age of the last restorable second, before | After |
|--:|--:|--:|--:|--:|--:|
| 0.3 million | 37 s | 5 to 6 s | 5 s | 8 s | 6 s |
| 3.0 million | 6 min | 14 s | 5 s | **33 s** | **7 s** |

The archiver's peak memory rose from 67 and 83 MiB to 152 and 162. An ordinary backup, a base's listing and a restore still take time in proportion to the ledger: a backup of three million rows took 23 to 28 s.
Packing closed blocks is the cure for that, and would replace only the whole listing.

One run under load took an archive from 0.4.0 through a rolling upgrade, two elections, restarts of the archiver, a removal and five bases, with no gap. Ten of its times were restored, and about 7,000 statuses compared
with the documents. None was false, and every restored write was `committed`.

The log's cost to a primary at the peak has not been measured. It is at most one small row for each commit.
