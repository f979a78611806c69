# The figures behind the operating pages

*2027-01-10 · operations · record*

These stood in the manual's operating pages until those were cut. They are of 03e05727 and the builds just before it.

## Backups

These are from `benchmarks/backup_speed.py`, with a release build and every process on one machine of 32 AMD EPYC cores. The main job ran beside each backup, at 1,167 writes a second for each group.
Rates are of the documents' bytes over the whole command, with its checks, and ranges are of three runs.

| | Documents | Backup, MB/s | With `--since`, seconds | Restore, MB/s |
|---|--:|--:|--:|--:|
| One group, in memory | 0.2 GB | 189 to 230 | 0.6 to 0.7, with 20% new | 62 to 68 |
| The same | 2 GB | 404 to 413 | 1.2 to 1.4, with 3% new | 98 to 103 |
| One group on a disk, none of it cached; one run | 1 GB | 311 | 0.8, with 1% new | 97 |
| Three groups, in memory; one run | 2 GB | 646 | 0.9, with 2% new | 159 |

**Give a backup a router of its own.** A move's p99 was 6 to 9 ms in calm, 18 to 24 beside a backup at full speed through another router, and 33 to 45 if they shared one. `--mib-per-s` slows the backup.

For 3 TB on 60 groups, by extrapolation:

| | Limit | Time |
|---|---|---|
| A full backup | The machine that runs it: about 14 CPU-seconds and 0.65 GB of disk for each GB | 25 minutes with 32 cores and 25 Gbit/s; an hour at 10 Gbit/s |
| With `--since` | Checking every file: 2 TB read, at about 2.5 GB of documents a second on 32 cores | 20 minutes, or as long as its disk needs |
| A restore | About 100 MB/s for each group, and 10 CPU-seconds for each GB in the command | 20 to 30 minutes with `--part` on four such machines, and routers to match |

## Archives

With two groups and 476 MiB of the main job's documents, a base was taken at 200 MiB/s. A restore from a base took 7 s, of which loading took 3.3 s, or 72 MiB/s for each group.
The data and settings are those of `benchmarks/archive.py --groups 2 --docs 150000 --jobs 16`, with all processes on 16 cores of one shared machine, and the archive in a directory.

| Catching up with the main job on twelve groups | Events a second, in three runs |
|---|---|
| One archiver, `--jobs 1` | 93,000 to 98,000 |
| Four such, with `--part` | 227,000 to 246,000 |
| One archiver, `--jobs 4`, the default | 216,000 to 263,000 |
| Two such | 208,000 to 328,000 |

These are from `benchmarks/changes.py`, with all processes on ten cores of one shared machine. An event costs the archiver 7 µs, a router 5 and a primary 5, and the main job makes about 1.5 for each write.

## Standby

- One thread of one of the standby's routers carries each batch of changes, so that bounds the rate for any number of groups. The most that has been [measured](../decisions/a-standby-cluster.md#figures) is 19,600 writes a second.
- Being followed raised the p99 of the source's transactions by a fifth to three fifths.

## Preferring a zone

| Between zones | | Primaries spread | In the routers' zone |
|---|---|--:|--:|
| 1 ms | A move's p50; p99, ms | 13; 17 | 10; 14 |
| | The same for one item that has 189 moves a second | 14; 68 | 10; 33 |
| | Moves a second that one item passes, of 450 | 348 | 448 |
| 3 ms | A move's p50; p99, ms | 22; 30 | 16; 24 |
| | The same for one item that has 189 moves a second | 241; 570, and falling behind | 16; 73 |

These are simulated, with 0.25 ms within a zone and no time for computing, so real moves are slower: `waybill-sim --busy-item 189 --zones preferred --round-trip-us 3000`, with `--items 2000` for ordinary moves.

## Moves

Beside the main job, with twice as much data as memory, a new group filled at 35 to 41 MiB a second. So **allow half an hour to drain a group of 50 GB**, and more if its disk cannot make 15,000 random reads a second.
New groups fill side by side. Those are extrapolations from [moves of under 1 GiB](../decisions/copies-that-give-way.md), with all members on one machine and one disk. There a transaction's p99 was **two to three times its usual**.

## Replacing a member

That takes 4 to 5 minutes for 50 GB, at the [200 MiB a second measured on 1 GB](../decisions/copies-that-give-way.md), and 13 if the copy slows commits. Meanwhile a group of three can spare no other disk.

## Sizing

These are estimates for [the main job](../../benchmarks/README.md), where each write comes with a read. They come from [runs of an earlier build](sizing.md), with half as much CPU added. Measure your own load.

## Holding packets

A router that sends over 10,000 messages a second lets plain reads and writes, and their replies, each wait for up to half a round trip to share a packet, and never more than 4 ms. Transactions do not wait.
It does so only on a link where they would often find company, or whose round trip has grown by half. On the main job that saves a quarter of its packets at round trips of 3 ms, and makes those reads and writes about a fifth slower. If packets cost you nothing, set `link_hold_percent=0` on the routers; if the network is what fills, try 100.

## Groups of five

Their speed has not been measured.
