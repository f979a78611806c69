# A transaction overwrote an acknowledged update after reading a limited cursor

*2027-01-05 · limits · fixed*

**How it showed.** A transaction wrote between two batches of a cursor with a limit, so the last batch reached one document further than
the limit would in committed data. Another client changed that document. The transaction wrote back what it had read, and committed.

**Cause.** When the snapshot moved, the read was checked only as far as its limit. The limit was dropped for writes made before
the first page, but not for later ones. More widely, a move was taken to be safe unless some code had noted otherwise.

**Fix.** The default is turned round, in `router/src/transaction/shown.rs`. A snapshot may move only while every reply so far is a
query that is made again in full, or a write to the only document that its filter can match. Any other command fixes the
snapshot without having to say so: `perform!` does it, and so does a command that ends without having run anything. A write
that is sent while a cursor is open fixes it too, and so does reading a view.

**Test.** `a_write_between_a_limited_cursors_batches_loses_no_update` and `a_reply_of_any_other_kind_fixes_the_snapshot`,
in `crates/router/tests/router/advances.rs`. Both fail without the fix. The simulator's `scenes` play this shape and the other five. With any one of the six
fixes switched off, from 4 to 152 of their first 200 seeds failed.

**Cost.** Such a transaction now gets a write conflict where it might have gone on, as it would in MongoDB. If it had already shared
a counter, it is aborted at its commit and its rerun shares none. Not measured.

**An independent check** reran the script, and staged an index build, a range move, a split and an election between a reading's change and the snapshot's move
(`no_change_to_a_collection_hides_that_a_reading_has_changed`). None hid the change. Cursors, joins and `updateMany` were only read. The holes that it did find
are in [which filters name one document](../transactions/bug-find_one_changes_inside_transaction.md).
