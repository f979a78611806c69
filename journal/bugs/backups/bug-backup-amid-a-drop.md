# A backup lacked a collection that was still in use

*2027-01-05 · backups · fixed*

**How it showed.** In [the randomised test](../../decisions/randomised-orders.md). A backup was taken while a collection was being dropped, and lacked it. After the backup had ended, clients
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

Without the bound, 48 clients whose transactions made collections kept every backup from starting, since any that committed just after its time was in doubt. So a primary now remembers when a collection was
first written, and a probe says if that was after its time (`Occupancy::UsedLater`, a new reply; no stored row changes). Test: `transactions_that_make_collections_without_a_break_do_not_put_a_backup_off`.

**Cost.** Drops that overlap without a break, or new collections that are emptied at once, can now fail a backup, or the `dbStats` of their own database. On real processes, with two groups, none failed:

| Clients in a loop | Longest `holdSnapshot` |
|---|---|
| 8 that make and drop a collection, 270 a second in all | 0.12 s |
| 4 that run `$out` | 0.04 s |
| 8 whose every transaction makes a collection | 0.12 s |
| 48 that make and drop a collection | 4 s |

With 400 of the last kind it still got a time, in both of two runs. Only the test, with its slow group, has made it fail.

A second check read those three changes, saw each one's test fail without it, and found nothing. A write that commits by the backup's time is waited for before the probe, and a new primary
that does not know the first write's time says only `Used`.
