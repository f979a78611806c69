# A view was read by a definition that no longer held

*2027-01-05 · catalog · fixed*

**How it showed.** Found by reading, and staged in a test. A view was switched to a new collection, and the old one was dropped. A read that
overlapped both found nothing, though the view had never been empty, and an `$out` from it emptied its target. In the same way a read could show
a document that was inserted only after the view had been changed to hide it.

**Cause.** An ordinary read resolved the view first, and picked its time afterwards. Only a snapshot session checked the definition at that time.

**Fix.** Every read that picks its own time checks, before it shows or writes anything, that each view's entry still had the same revision then
(`router/src/read/views.rs`). If not, it starts again.

**Test.** `an_ordinary_read_of_a_view_uses_the_definition_that_held_at_its_time`, in `crates/router/tests/router/snapshots.rs`.

**Cost.** One more read of the catalog for each view that a read goes through, or of its sponsor while the catalog is silent. Not measured.
A read that meets a change nine times in a row fails with `SnapshotUnavailable`, as one that meets `$out` does.

## Independent check

Read for nested views, a source that is missing or becomes a view, and a revision that comes round again once a name is forgotten: the catalog keeps the highest.
In [the randomised test](../../decisions/randomised-orders.md) views were replaced under finds, `$out` and `$merge`. No read was wrong, and none started again without end.
