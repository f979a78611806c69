# A refilled range broke a unique index, and stopped every backup

*2027-01-09 · backups · fixed*

Found by an independent check of kept ranges, 2027-01-09. A regression of 46fc2d58, never released. Fixed.

**How it showed.** After a vouching, a unique index held duplicates, and every backup exited 1. Either the index was later than the move,
or the range had left and come back, and the old disk still had a document with the same key.

**Cause.** A refill stored documents as a move does, checking no unique key, but on a range that was not empty and beneath later indexes.

**Fix.** Once it has read the donor's first page, a router has the group delete what its old disk has in the range (`ClearForRefill`).
Only versions from before the handover go, so several routers can work at once. Each document is then checked against each index, and an index
that cannot hold it fails as its build would have. Before, such a document was left out. Builds are reopened last in reconciling, so the failed
index is dropped everywhere. Building every unique index again would also have worked, at the cost of a pass over the whole collection.

**Cost.** One more pass over the range, and a look-up for each unique key. A donor that runs out of room half way leaves the range short
of the old disk's documents too; a router then logs that it is incomplete. The new messages are under the gate `KEPT_RANGES`.

**Tests.** `a_refill_takes_the_place_of_what_the_old_disk_had` and `a_later_index_that_cannot_hold_the_range_is_dropped` in
`crates/router/tests/router/kept_ranges.rs`, and the script, also with `VARIANT=back`.

**Superseded on 2027-01-10.** [Donors keep no ranges any more](../../decisions/ranges-arrive-on-every-disk.md), and such a move is refused. `a_later_unique_index_holds_over_a_range_that_was_given_up` now has the story.
