# A restored transaction committed again

*2027-01-05 · backups · fixed*

**How it showed.** A transaction was replayed, under its old ID, in a cluster restored from a backup that held its writes. It committed again.
So did a retryable write.

**Cause.** Only seats and receipts refused a second run, and a backup has neither. Its outcomes were read only to answer questions.

**Fix.** A restore counts each batch of outcomes that it has stored, before any collection has its name. A router reads that count whenever it
meets a new collection, and once a second, so it knows of the restore before it can write to a restored collection. If the count is not zero,
a transaction's first statement and each numbered write are refused with `TransactionTooOld` if the backup's session had reached that number,
under any user. A commit that follows says what the status does. Each router loads every session's highest number in the background,
and then asks the catalog only about a number that it will refuse (`router/src/replays/`).

**Tests.** `test_a_number_that_a_backup_had_reached_does_not_run_again`, the end of `test_a_restored_outcome_is_its_own_users`, and
`a_restored_cluster_refuses_replays_and_needs_no_catalog_for_other_writes`.

**Cost.** Every router makes one more read of the catalog each second, and one for each new route. In a restored cluster it also keeps about 50
bytes for each of the backup's sessions. Until it has loaded them, after a restore or its own start, each numbered write takes three or more reads
of the catalog, and waits for its elections. Those beyond two million [go to its disk](bug-many-restored-sessions-wait-for-the-catalog.md). Not measured.

**Limits.** A backup of format 1 has no outcomes, so nothing can be refused by it. Until a router has next read the count, a replay that writes
only to collections that were *not* restored can still run there; the cluster holds no earlier copy of those writes.

**An independent check** ran the script, and otherwise only read the change. It found no replay that gets through. The wait for the catalog was missing from promise 5, which now states it.

**Another** suspected that a group's copy of a route lets a replay through, in the second before a router next reads the count. It does not. A copy carries a count only if its
sender had the restored collection under its real name, and so had read the count since; given a copy with none, a router reads it itself. A write is checked again whenever
its collection's id changes, and no request follows a route to another id. `a_groups_copy_of_a_restored_route_lets_no_replay_through_wherever_the_catalog_is_lost` loses the
catalog at each step of the last rename, and replays a write and a transaction through a router with the old route and one with none. It fails if a copy's count is ignored.
