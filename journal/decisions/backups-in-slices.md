# Backups in slices, and only what is new

*2027-01-10 · backups · current*

One thread read each group's documents from its primary, and a restore inserted them on the primary's own thread. Beyond memory, one group was backed up at 54 MB/s and restored at 39.
The aim was 200 MB/s each way, from secondaries, with only what is new. The plan was to copy each store's checkpoint, as a resync does, and to install those files. **That was weighed and not built. The backup reaches 400 MB/s, but the restore only 100, and the main job's p99 still rises.** [The manual](../../docs/performance.md) has those figures.

## Files or documents

These are of one group with 665 MB of the main job's documents, on eight cores and in memory. The first column is `cp` and SHA-256 over a member's table and blob files, and so a bound on what could be built.

| | A store's files | Documents, in slices |
|---|--:|--:|
| Size | 620 MB | 442 MB |
| Copying and summing it all | 0.33 s | 2.7 s |
| Checking each document, which either needs | not built | 1.1 s |
| New after 45 s of the job | 66 MB, without what was still unflushed | 84 MB |

So files would be far quicker, and no smaller from one night to the next. What decided it was all else that a store holds.

| In a store | What that would take |
|---|---|
| Deleted documents and old versions | A document that was inserted and deleted was still in a blob file after the next flush. A user with only the role `backup` would read it, and the change history, and the receipts' values |
| Prepared transactions, moves under way, orphans | The tool would need the primary's logic, and the catalog's, to cut each store back to one time |
| Claim replicas, epochs, the enrolment, the incarnation | Each must be rewritten for a cluster with another identity, and any that is missed gives a false status |
| Collections' ids and commit times, inside every key | The files fit only an empty cluster, with the old catalog's ids and a later clock. RocksDB cannot ingest a table that refers to blobs |
| Index entries | Whoever may restore would hand the nodes raw rows, which no rule has checked |
| RocksDB's format | Every later release would have to open it, for as long as anyone keeps a backup |

Documents would still be needed for another number of groups, one collection, a lost group, a time in an archive, and a standby. So files meant a second path, for the one case of the same shape and an empty cluster.

## What was built

A secondary cuts its part into up to 16 slices by the store's estimates, and reads each under [a read index](reports-on-backups.md). The router asks the primary for a new one with each reply of 4 MiB, so a client carries only a key.
One secondary does it all, so the other and the primary still make a quick majority.

| One group, `quick` profile, eight cores, single runs | Before | After |
|---|--:|--:|
| A backup of 996 MB in memory, with its check, by slices alone | 13.7 s | 3.9 s |
| Copying 665 MB from a cold disk, by readahead alone | 5.2 to 5.7 s; 113,000 reads | 2.7 to 3.2 s; 10,000 reads |
| A primary's thread for a restore of 996 MB, by drafting on workers, sizing entries at once and digests from a secondary | 15.1 CPU-s | 7.9 CPU-s |

The first row's "before" read from a release build. The last row's shared its cores with a compiler, so it overstates the gain: a release build took 8.4 CPU-s before.

**Readahead.** In the order of its keys, a scan goes through every blob file side by side, and each in order. Those files are marked as random, so each document was a read of 5 KB. Sixteen streams were no quicker than eight.

## What is new

| Option | Verdict |
|---|---|
| Link each slice that has not changed | Updates land all over the keys, so every slice changes |
| Copy the versions later than the last backup, and trust the rest | It misses deletions, and a vouched disk's return to an older version |
| Use the change history | It lasts an hour at the peak, and must be switched on |
| Compare hashes of the documents | The secondary would still read them all |
| **Compare stamps: a key and the time of its version** | Chosen. The secondary reads keys alone, and an old document counts only if its very stamp is given again |

Stamps took 2.2 MB for 340,000 documents. With nothing changed, the copy of 996 MB took 0.1 s, and the check of every file 1.0 s. Skipping that check would pass damage from backup to backup.

A stamp cannot show an orphan: a donor keeps its documents, unchanged, until it sweeps them. So a group's part is copied afresh once its ranges differ. That makes the backup after a new group a full one.

## The restore's limit

A restore of 996 MB takes about 55 CPU-seconds in a release build: 20 on the primary, 10 on each secondary, 5 on the router and 9 in the tool. So eight cores cannot reach 200 MB/s at all.
On separate machines the primary's thread is the limit, and then the one thread that flushes, at 3.6 CPU-s a gigabyte, half of it LZ4. Two of those and six compactions gave 11.4 s of loading against 13.2, in one noisy run, and were not kept.

What is left on the primary's thread is a long tail: a third is copying, summing and sending bytes, and a fifth the overlay's tree. Having workers build whole log entries would remove most of the rest.
It was not built, since those rows would bypass the overlay, and so reads, moves, index builds, unique keys and the caches would each need a barrier.

We expected a release build on 32 quiet cores to load at 250 MB/s. It loaded at 108 to 114, where the old release build had loaded at 127 on eight cores of another machine, with half the data and jobs.
Side by side on crowded cores, with `quick` builds and their default jobs, the whole restore took 19.7 and 20.6 s on 0.4.0, and 15.4 and 17.8 s now. The primary's thread took 9.6 and 11.1 CPU-s, against 6.6 and 6.4,
and was still ready to run in 88% of samples. So **the gain is small, and that thread is still the limit**. Three groups loaded at only 184, and that limit was not found. Only files are known to be able to reach the aim.

Another wrong guess was that the tool's single stream held a restore back. Sixteen streams into one group only filled the primary's thread.

### A second profile

A release build loaded 664 MB into one group on eight cores, which other work shared. It took 7.2 to 9.5 s in four runs. Sixteen jobs took 7.9 s, and data directories in memory 9.5 s, so neither the tool's streams nor the disk bind.
The cores were idle for under a tenth of the time. The primary's thread ran for 45% of it, and waited for a core for another 40%.

| CPU-seconds, in one run | Primary | Both secondaries |
|---|--:|--:|
| The node's thread | 3.8 | 2.2 |
| Drafting on workers; the digest | 2.6 | 1.5 |
| Writing to the memtables | 1.8 | 3.8 |
| Flushing | 2.4 | 4.6 |
| Compacting | 0.8 | 1.1 |
| The log and the links | 1.2 | 1.2 |

With the routers' 2.9 and the catalog's 0.7 that is 31 CPU-seconds, so eight cores allow 170 MB/s before the tool has any. With cores to spare, the primary's thread allows 175.
The largest parts of the whole are LZ4 in flushes and the memtables' skip lists, at 9% each. On the primary's thread the largest function has 13%, and is the inlined loop over statements, with no hot line.
Weaker compression would cost every user disk, and rows already reach the skip lists in order. So nothing was changed: the aim still needs a path that bypasses the statements and the memtables.

## The p99

A move's p99 rose from about 8 ms to 18 to 24 beside a backup at full speed, through a router that the job did not use, and to 33 to 45 through the job's. The primary's thread gained only 0.2 CPU-s in a backup of 996 MB.
All processes shared one machine, so the first rise may be its memory and its cores. That was not shown, and needs separate machines.

`tests/test_incremental_backups.py` runs kills, a move and a drop through it. The simulator's backups take slices and stamps on the seeds that read from secondaries: forty of those took 803 backups, and broke no promise.
