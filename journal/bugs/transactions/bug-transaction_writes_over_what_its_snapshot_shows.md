# A transaction hid a document from itself, by writing over its orphan

*2027-01-05 · transactions · fixed*

**How it showed.** A transaction read two [twins](../../decisions/twins.md). One's range then moved away, and before the donor had swept it, the transaction gave the other a shard key in that donor. Its next read found only one of them.
An insert of that `_id` would do the same. Nothing that was stored was wrong.

**Cause.** An insert may write over an orphan, since earlier reads still find its earlier version. But a transaction's own write stands in for every version of its place, and at that transaction's snapshot the orphan was
a real document, which only the donor could show it.

**Fix.** In a transaction, an insert meets a write conflict if the document in its place has moved since the snapshot, in either direction (`is_taken`, in `shard/src/moves/custody.rs`). It already did if the sweep had come first.

**Test.** `a_transaction_does_not_write_over_an_orphan_that_its_snapshot_still_shows`, in `router/crossings.rs`.

**Cost.** Such a transaction runs again, at a snapshot after the move. No format changes.

## Independent check

By reading. Numbered places and reservations pass through the same test. A place that was swept, or whose range left and came back, has a version after the snapshot, and so conflicts already. A rerun's snapshot is after the
move, so the conflict does not repeat. Nothing was found.
A second check saw the test fail without the fix, and [a random search](../sharding/bug-range_leaves_a_key_that_was_passed_through.md#a-random-search-for-others) found nothing.
