# A backup held the collection of a transaction that it did not hold

*2027-01-05 · backups · fixed*

**How it showed.** A transaction that had made a collection was open at a backup's time. It committed, or its name was taken, before the backup listed the collections.
The backup had that collection, empty, though a restored cluster calls the transaction aborted.

**Cause.** The listing asked the group whether the provisional collection had been used by now, and not by the backup's time.

**Fix.** It asks whether it had documents at that time. That would miss one that had been written and emptied. So `holdSnapshot` settles the provisional collections
of the time that it picks, and picks another if one of them was empty and is no longer unused (`router/src/read/snapshot.rs`).

**Test.** `a_backup_has_a_new_collection_only_if_a_write_to_it_had_committed_by_its_time`, in `crates/router/tests/router/changes.rs`.

**Cost.** Picking a time takes a probe and a read for each provisional collection, and may be repeated. If no good time comes, the backup [fails and says so](bug-backup-amid-a-drop.md#independent-check).

**Independent check.** [Backups were taken](../../reviews/third-hunt-tools.md#backups-during-changes-staged) while transactions made collections and others emptied, renamed and dropped them. None had one too many or too few.
