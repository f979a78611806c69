# Packing the ledger

*2027-01-10 · operations · current*

A status is permanent, and `committed` needs only the transaction's own groups. So each group keeps which of a session's numbers it has committed. It kept a row for each block of 512 numbers, and on 60 groups nearly every block
reaches every group: 8,200 rows a second at the peak. A backup listed them twice, one group after another, and a restore wrote them all into the catalog. Three million rows, or six minutes of the peak, took 22 s and 35 to 52 s.

## The floor

85% of the main job's writes reach one group, and the rest three. So a group has a commit at 1.3 of every 60 numbers, and 35% of its commits are transactions.

| Bytes for a write, in one copy of the cluster | 5 groups | 60 | 300 |
|---|--:|--:|--:|
| The entropy of a write's kind and its groups | 0.39 | 0.99 | 1.36 |
| The same, if each group encodes its own part alone, as it must | 0.67 | **1.28** | 1.66 |

## Codes

These were computed on 4,000 random blocks, with two bytes of framing for each. Only the chosen one was built.

| Code | 5 groups | 60 | 300 | Verdict |
|---|--:|--:|--:|---|
| Two bytes for a number, as in a Roaring bitmap | 2.62 | 2.84 | 3.64 | A library has it, but it leaves little room under the target of 4 |
| A varint for each gap and kind | 1.32 | 1.82 | 3.21 | |
| **A byte for each gap and kind, an escape for long gaps, and bitmaps if those are shorter** | 1.25 | **1.60** | 3.18 | Chosen |
| Rice codes | 0.71 | 1.57 | 2.87 | It gains 2% on 60 groups, and needs a parameter and a reader of bits |

Framing each block costs 0.23 bytes on 60 groups, and is most of the distance to the floor. It lets a block be replaced by copying bytes. Without it, a late decision would decode and encode up to 16,384 numbers on the deciding thread.

## What stays on disk

Rows of both forms were generated for such sessions, and written to a RocksDB table file with the options of the store's last level: zstd, blocks of 4 KB, and a filter of ten bits a key.
A test in `shard/tests/shard/bounds.rs` holds a real primary to under 2 bytes before compression, where its loose rows take over 15.

| Groups | Numbers in a session | Before: raw; on disk | After: raw; on disk |
|--:|--:|--:|--:|
| 60 | 330,000 | 16.9; **4.23** | 1.73; **1.72** |
| 60 | 1,536 | 16.9; 4.98 | 2.97; 2.66 |
| 60 | 512 | 17.0; 6.31 | 5.70; 4.92 |
| 300 | 330,000 | 56.5; 10.7 | 3.85; 2.90 |
| 5 | 330,000 | 1.54; 1.06 | 1.26; 0.97 |
| 1 | 330,000 | 0.31; 0.11 | 0.26; 0.10 |

We had expected today's figure to be over 10. zstd was already doing most of the work on disk, so the gain there is 2.5 times. The larger gains are in rows, which fall 32 times, and in the bytes that every listing handles, which fall 10 times.

A short session's extra is fixed: the key of its first pack, about 28 bytes in each group. Its last block stays in its own row, as before. Moving that into a pack would add a key to save a bitmap that compresses to no more.
An application that skips over 16,384 numbers at a time pays a row for each write. No driver does.

## When to pack

| Option | Verdict |
|---|---|
| Go on writing loose rows, and sweep them into packs | The first plan, since it would serve old ledgers too. Not built: each block leaves a tombstone, and a scan steps over a run of those with no break, which has [cost groups their primaries](long-pasts.md) |
| Packs of any span, found by a seek | It would suit any skipping. But a seek cannot use the filter, and one is needed whenever a block closes |
| **Write a closed block straight into a pack of 32** | Chosen. It is one row of about 230 bytes on 60 groups, in place of one of 145, and at most 16 KB |

A session keeps its last pack in memory, so that closing a block does not wait for the disk. A late decision takes the same path as a block that closes.

**Old rows** are packed by a job that takes a slice at a time, has its reads fetched by other threads, and logs its place. A block in a pack has all that its loose row has, so readers try the pack first, and the job only takes unions.
It deletes the loose rows as one range, at the end. A removed group's packs go to the catalog as they are, also by union, since a late repeat of an old loose row would otherwise have erased commits.

## Backups and restores

A restored cluster needs to know only that a number committed, and as which kind. So the router asks all groups for the same stretch of keys, and merges them. That leaves 0.4 bytes for a write, before compression,
in **the documents that backups have always had**. No backup, archive or catalog needs converting, and the reasoning about erased commits is untouched. Packs in the catalog would have been four times larger, and needed a gate.

The second listing now reads [the outcome logs](following-the-ledgers.md), from marks that the first took. It lists everything again if a log has been outrun, a group has been added or vouched for, or a loss is unrepaired.
That also shortens the time in which a commit is left in doubt, from a whole listing to a few round trips. The price is that any backup now starts those logs.

Reading the design again found two faults before any test did. A vouched group may number its log's rows again, so a mark records the term. And a page from a deposed primary could lack commits from before its successor's mark, so a page needs the lead confirmed.

**An archive's base** shares the last base's chunks of packs, and stores those written since. For that a pack records where the outcome log stood. An earlier page rejected sharing, because damage would pass from base to base.
So each base reads the shared chunks first, and begins afresh if one is damaged, or after a gap, a loss or a break in a log. Building it from the day's segments was rejected: they hold a record for nearly every commit.

**A router in a restored cluster** read every restored block when it started, to learn each session's highest number, and asked the catalog about each write meanwhile. A restore now keeps those numbers in documents of their own.
That doubles its writes for a session that is short. A catalog that was restored before `finalize` is still read whole.

## Times

`benchmarks/aged.py` ran eight groups and 960 sessions, with a commit to a block. These are single runs of the `quick` profile, alone on ten cores, with files in memory.

| Blocks in all groups | Before: 150,000 | 1.5 million | After: 150,000 | 1.5 million |
|---|--:|--:|--:|--:|
| A write, median ms | 2.9 | 1.5 | 1.7 | 1.5 |
| An old status, ms | 3.2 | 2.8 | 1.6 | 1.5 |
| A restart of the cluster, s | 2.6 | 2.6 | 2.5 | 2.7 |
| A segment of an archive, s | 0.14 | 0.16 | 0.03 | 0.03 |
| A write, and a status, after the restore, ms | 2.4; 12 | 2.7; 15 | 1.7; 6.0 | 1.5; 6.3 |
| A backup, s | 1.4 | 11.1 | 0.19 | 0.98 |
| Its files, MB | 4.9 | 32 | 0.32 | 2.0 |
| A restore, s | 6.6 | 18.4 | 0.89 | 1.3 |
| An archive's first base, s; MB | 0.38; 0.40 | 1.8; 7.4 | 0.11; 0.10 | 0.20; 0.81 |

The first five are level. The rest still follow the age, as they must while they carry every status. Merging gains a factor of the number of groups, so 60 should gain more than these eight; that was not run.

The packs and the merged listing give nearly all of this by themselves. With only those, on crowded cores, three million blocks took 4.0 s to back up and 3.3 s to restore, against 22 and 35 s.
Sharing packs among bases, and keeping the highest numbers, are shown by tests that count what is read, and were not timed.

An idle primary packed 212,000 old rows of 0.4.0 in under 3 s. One with live traffic managed only 650 a second at first, since it took a short slice every 100 ms. A write's p99 was 7.9 ms meanwhile, against 6.6. It now takes one every 10 ms.

## What else grows

Every kind of row, every collection of the catalog and every long-lived map was read for this. Nothing here was measured.

| What | Grows with | State |
|---|---|---|
| RocksDB's manifest, which a start reads | Flushes, up to 1 GB | Fixed: 4 MiB, or six times what the live files need |
| The receipts of upserts in the catalog | They held a copy of each restored document | Fixed |
| Marking erased commits | The square of a session's blocks | It now reads a session's restored blocks once for 16,384 blocks |
| A session's row in each group, and its five claim rows | Sessions | [Needed](cheap-statuses.md). Adding a group, accepting a loss, a backup and each base go through them all |
| Fences in the catalog | Statuses that were `aborted` | Needed. A new group is sent each, 1,000 at a time |
| Routers' reports of used numbers | 25 bytes for each session, at each stop of each router | Left. Merging them changes what a loss may conclude, and needs the model first |
| A dead router's registration | Crashes | Left: one small document each, which cannot be told from a paused router's |
| Loss watermarks, in each router's memory | Sessions from before a loss | Left |
| A status in a restored cluster | It reads that session's blocks: 0.4 bytes a number | Left |
| Restored outcomes, in each later base | Writes before the restore | Left: they are documents, and are copied again |
| A router's quotas | Names of databases, until it restarts | Left: about 100 bytes each |
| Past moves, dropped collections, feeds of sessions, the outcome log, cached routes | | Bounded already |
