# Backups are snapshot reads

*2027-01-04 · backups · current*

[The manual](../../docs/operate/backups.md) says how to use them. This is why they work as they do.

## Documents, not files

Secondaries now read them, [in slices](backups-in-slices.md). That page weighs files again.

Copying each group's RocksDB checkpoint would be cheaper, but it restores only into the same number of groups, and the
checkpoints would have to be cut back to one time, with their prepared transactions settled. Groups already serve any recent
time, wait for the prepared writes that overlap it, and do long scans in short turns. So a backup is a read. Only that was
built.

Ordinary cursors were not enough, for two reasons.

- **A cursor dies with its router**, and cannot be resumed by `_id`, which is unique only within a group. But a group's
  bookmark is just bytes. `readSnapshot` hands it to the client, and any router carries on from it.
- **A pin died with its router too.** A group's horizon is where its clock stood five minutes ago, unless a router's ping asks
  for less. Once a backup was older than that, one missed ping would have let the horizon jump past it. A pin now also lowers
  the clock readings that the horizon will follow, so it lasts five minutes after it was last heard. A new primary has no
  readings for five minutes anyway. This needed no new record or message. The price is that any cursor's versions stay five
  minutes longer.

At first the catalog was listed before the time was picked and after, until the two listings agreed. It is now
[read at that time](every-backup-restores.md).

With the pin's memory switched off, the test of the main job fails as it should. A second test, which pauses a router, found a
bug: the renewal waited ten seconds for that router to be declared lost, longer than the test's groups remember. It now tries
another after one second.

## Restoring under other names

A flag in the catalog could have made routers refuse a half-restored cluster, but every request would pay to test it.
Loading into another database and renaming needs nothing new. It also means that `--drop` destroys nothing until the
replacement is whole. The renames are not one step, so the staging database stays until the last of them.

TTL indexes are made without their lifetime, and given it at the end. A very long lifetime would not do: the longest is 68
years, and would still expire a date in 1950.

## What a backup costs

`benchmarks/backup_cost.py`, on one 8-core virtual machine that also ran the three groups, two routers, the load generator
and the backup itself. The main job began with 300,000 documents (1 GB). Stretches of 12 s took turns: no backup, backups
back to back, and backups limited to 20 MiB/s. Latencies are of moves, in the median second. There was no TLS or login.

| Load | Backup | Its MiB/s | Writes/s | p50 ms | p99 ms | Over 25 ms |
|---|---|---|---|---|---|---|
| 5,000 writes/s, 3 rounds | none | | 4,993 | 2.3 | 6.2 | 0.00% |
| | default | 183 to 200 | 5,017 | 3.5 | 12.5 | 0.40% |
| | limited | 20 | 5,007 | 2.5 | 7.0 | 0.00% |
| Flat out, 2 rounds | none | | 17,610 | 8.7 | 20.6 | 0.83% |
| | default | 147 to 165 | 12,964 | 13.3 | 30.3 | 5.46% |
| | limited | 21 | 14,390 | 11.9 | 27.7 | 2.63% |

No operation failed or was wrong. Flat out, the limited backup seems to cost 18%, which is far more than its work. Its stretch
always came last in a round, on more data, so some of that is probably drift; two rounds cannot tell. With no load, 1,378 MiB
was backed up in 3.1 s, verified in 0.7 s, and restored in 6.9 s. All of this data fitted in memory; a backup that must read
the disk was not measured.

## Checked against MongoDB

With MongoDB 6.0.5 and its own tools, 48 documents of every BSON type at awkward values, and 30,000 plain ones, went
through mongodump, `import`, `export` and mongorestore, with and without gzip. They came back byte for byte, with their
validator and indexes. `tests/from_mongodb` keeps what those tools wrote, for `make test`.

That found one bug. A name too long for a file must be cut to *exactly* 238 bytes, or mongorestore takes the cut name for the
real one; ours had 237 or fewer. It also showed that mongoimport changes a NaN's spare bits.
