# An independent check of incremental backups, and of moves that are read on workers

*2027-01-10 · operations · record*

It read 494b95cf, 403922a0, 52522c67, 92ef5738 and c82262d7, and ran them on real processes at a load of about 80 on 32 cores. **No backup or move lost, repeated or revived a document.**
The runs used builds from just before those commits landed, and then a release build of 892312df. None of the fixes below is in those builds.

## Finds

| Find | Seen | Fix |
|---|---|---|
| From a `--since` backup, a restore set the wrong document aside and left the shard key out. It takes twins, and a key that only the first release could store | On a backup altered by hand. A control passed | 5aa1cd6f, by this check |
| While a drain waited for its `activeWindow`, renames waited for the drain, and the tenth failed with 117 | `renames_wait_for_a_drain_outside_the_active_window` | c82262d7 |
| A backup with a window stopped its restore before the users, in a cluster that was not finalised | Once | c82262d7 warns, and so exits 0 without the window |
| A move's batches queued behind clients' scans | Beside 16 scans, 20 MB took 3.3 and 3.6 s in a debug build. It took 0.7 s alone, and 0.8 and 0.9 s before the change | c82262d7 |
| A survivor that restarted after an election dropped its extended log | 1,730 MiB fell to 1,075 | c82262d7 |
| Release 0.4.0 calls a backup with a window damaged, since its manifest still says format 3 | Once | None |

## Backups

Each was compared byte for byte with the source at its time.

- **Two chains under load, of 46 and 62 backups.** Writers deleted, inserted again, changed shard keys and made transfers, beside 76 moves, drops, renames and 58 kills and pauses. There were a capped collection, expiry and a unique index across groups.
  The second run kept emptying the page cache. The last backup of each was restored. A collection that had been dropped or replaced since could not be compared, 30 times.
- **One step at a time:** a vouched group and a vouched catalog; ranges and whole collections that went and came back, between backups and during one; sharding and a drop during one; a drain; history that had passed;
  a secondary that was away, paused or emptied; a restored cluster; another cluster's backup; a base deleted while in use; twins, collations, time series and documents of 16 MiB.
- **With 0.4.0:** its cluster, a half-upgraded one, `finalize` during a backup, and its tool on a new cluster. It accepts a sliced backup, and refuses a layered one by its format.
- **Restores:** in two parts with drafts forced on, killed and resumed across an election, into 0.4.0, and from an encrypted archive whose base was over 50 MiB.

One more chain was void, since its build had no `--slice-bytes`. A drop during a backup, with the disk's reserve raised beyond its size, made it start again as documented. A lost group and logins were not run.

## Moves

Three runs made 481 moves under 320,000 writes that deleted, inserted again and changed shard keys, with 90 kills and pauses of the donor's primary and the routers. Two kept emptying the page cache.
Each write had to find its document as last written, and at the end every document was compared with a model. A member that had been away for 1.7 GB of log caught up with no resync, and the logs then fell to 85 MiB.

A worker's copy cannot show a write that is later rolled back, since the reply waits for all that has been staged. By reading, the extension cannot fill a disk: it ends at twice the reserve. No run filled one.

**The two restaged tests in `shard/tests/shard/moves.rs` assert the same outcomes, and one has twice the seeds.** But each runs a worker's job in one piece, where the old ones wrote between a batch's slices.
So only real processes now meet a write in the middle of a read, which is what `RangeRead`'s test of the shard key is for.
