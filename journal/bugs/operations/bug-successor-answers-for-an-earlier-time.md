# A group that replaced a lost one answered for times before it was formed

*2027-01-05 · operations · fixed*

**How it showed.** An independent check took a snapshot, moved a collection from `g0` to `g1`, wiped `g0`, formed it again and accepted its loss. A read of the
snapshot then found the collection empty, and so did a backup's read, with no error. All its documents were in `g1`.

**Cause.** A read of an earlier time goes to the group that then owned the keys. Its successor has no versions, and took that for there having been none.

**Fix.** If a successor answers for a time from before the router heard of it, the router reads the group's entry as it was at that time. If that names another
founding, the read fails with `SnapshotUnavailable` (`router/src/routing/foundings.rs`).

**Test.** `a_successor_does_not_answer_for_a_time_before_its_predecessor_gave_a_range_away`, in `crates/router/tests/router/foundings.rs`. Without the fix, both reads found nothing.

**Cost.** Each page of such a read takes a read of the catalog. A cursor, transaction or backup that spans the acceptance of a loss fails.

**Independent check.** By reading. Pages of queries and of backups are checked, and a tally that a successor cannot give is read as a backup is. One read is not: `had_documents`, which asks whether a collection
that a transaction has just made was in use at a backup's time. If its group is lost and the loss accepted between that time and the listing, the backup could leave the collection out where it would otherwise start again.
Its documents were all in the lost group. That was not staged.
