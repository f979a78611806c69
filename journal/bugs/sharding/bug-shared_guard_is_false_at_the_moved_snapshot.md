# A shared increment's guard was false at the snapshot that its transaction moved to

*2027-01-05 · sharding · fixed*

**How it showed.** Stock went from 10 to 0 and back to 10. An older transaction took 5 with a guard, and was told that it matched. Its
snapshot then moved to a time at which the stock was 0.

**Cause.** The guard was tested at the snapshot and at the latest version. A move checked only that the transaction was still open.

**Fix.** A share remembers the snapshot that its guard was tested at, and the version from which the sharing rules keep it true. At
any other snapshot the group tests it again, whether it is asked by `Advance` or by a write (`Shard::check_guards_at`).

**Test.** `a_shared_increments_guard_must_hold_where_the_snapshot_moves_to`, in `crates/router/tests/router/advances.rs`. It fails without the fix.

**Cost.** One more read of the document, when the snapshot moves to before the version that was shared. Not measured.

**An independent check** reran the script, and read each way in which a snapshot moves past a share, leases and batches included. It found nothing, and staged nothing new.
