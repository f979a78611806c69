# A backup lacked a collection that was still in use

**How it showed.** In [the randomised test](randomised-orders.md). A backup was taken while a collection was being dropped, and lacked it. After the backup had ended, clients
still read that collection and wrote to it. So the backup showed a state that the cluster had never been in.

**Cause.** A snapshot's listing leaves out an entry that is `Dropping`, or that a rename is replacing. But its groups serve it until they are told.

**Fix.** A time at which the catalog shows such an entry is passed over, unless its groups had been told of the change before that time (`settled_time`, in `router/src/read/snapshot.rs`). `dbStats` does the same.

**Test.** `a_backup_lacks_no_collection_that_was_still_in_use_after_its_time`, in `crates/router/tests/router/snapshots.rs`.

**Cost.** A backup's start waits for the drops that are under way, and `dbStats` and `collStats` read the catalog once more.

## Independent check

It found two faults in the first fix, and mended both.

- **The seventeenth time was taken whatever it showed**, so a backup amid many drops could still be wrong, and say nothing. The same went for [an emptied collection](bug-backup-holds-an-uncommitted-collection.md),
  and sixteen drops used up its tries as well. No doubtful time is taken now. After 16 of them and 20 s, the command fails with `SnapshotUnavailable`, and `waybill backup` starts again, twice at most.
  Test: `a_backup_fails_sooner_than_take_a_time_amid_a_drop`.
- **A full catalog stopped backups**, if a drop was under way, since that had to be finished there. The groups are now told, and nothing is stored. Nor is anything for a transaction's new collection that has documents.
  Test: `a_backup_needs_no_room_in_the_catalog_for_a_drop_or_a_new_collection`. One that was emptied before the catalog could record its use does need room, and the backup fails without it.

**Cost.** Drops and new collections that overlap without a break can now fail a backup, or the `dbStats` of their own database. On real processes, with two groups, none failed:

| Clients in a loop | Longest `holdSnapshot` |
|---|---|
| 8 that make and drop a collection, 270 a second in all | 0.12 s |
| 4 that run `$out` | 0.04 s |
| 8 whose every transaction makes a collection | 3 s, where it had been 0.4 s |
