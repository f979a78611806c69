# A snapshot that began at a missing collection saw half of a transaction

*2027-01-05 · catalog · fixed*

**How it showed.** A snapshot session's first read found no collection. A transaction made it, wrote elsewhere too, and committed while the
router was paused. The session's later reads showed that transaction's writes.

**Cause.** The snapshot's time was taken from the router's clock after the catalog had answered, and the answer held only for an earlier time.

**Fix.** The router picks the time, and then asks the catalog again, at or after it (`Operation::scan`). A collection that is made later
is installed above that time, and the group now logs a ceiling over it, so that its successor cannot write beneath it either.

**Test.** `a_snapshot_that_finds_no_collection_is_from_before_its_first_write`, in `crates/router/tests/router/snapshots.rs`, pauses the router at
each step. It fails without the fix.

**Cost.** Two more reads of the catalog, for a session's first read if its collection is missing. Not measured.

**An independent check** reran the script, and included missing collections in [its random cases](bug-snapshot_changes_when_a_view_takes_the_name.md). It found nothing.
It added a test of the ceiling at the first install, `a_successor_writes_nothing_beneath_a_snapshot_that_found_no_such_collection`, which fails without that.
