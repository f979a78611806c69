# A transaction read a view as it was before an acknowledged change

*2027-01-05 · catalog · fixed*

**How it showed.** By reading, and then in a test. The catalog's clock jumped ahead as a view was changed, and the change was acknowledged. A transaction
then began on a router that had not heard of the jump, and was given the documents of the old definition. Promise 3 forbids that.

**Cause.** A snapshot reads views as the catalog had them at its own time, and [the roll call](../clocks/bug-clock_jump_behind_a_cut_hides_a_write.md) asks only the
data groups. The view's sponsor is told the catalog's time, which usually hid this, but nobody waits for that message.

**Fix.** A transaction also resolves the view as it is now, through every view beneath it. If that differs, it gets `SnapshotUnavailable` and is run again
(`aggregate_view` in `router/src/read/views.rs`). A roll call of the catalog would load it with every transaction, and few read views.

**Test.** `a_transaction_reads_no_view_as_it_was_before_a_change_that_had_been_acknowledged`, in `crates/router/tests/router/snapshots.rs`. It fails without the fix.

**Cost.** A transaction's read of a view looks up each name once more. One that began before the view was changed is run again, where it was given the old
definition. Snapshot sessions, and transactions that name an `atClusterTime`, are as they were. Speed was not measured.

## Independent check

By reading; nothing was found. `find`, `count`, `distinct` and `aggregate` all pass through `aggregate_view`, and a view cannot be joined. The snapshot is fixed when a name proves to be a view, so it cannot
move past a change after the comparison. Revisions are compared, so a change and its undoing are noticed. `check_view` refuses a name that has become a view, or stopped being one, since the snapshot.
