# A match that changed nothing outlived its collection

*2027-01-05 · catalog · fixed*

**How it showed.** A transaction's update matched a document and changed nothing. The collection was then replaced, and another transaction
changed the new document and an invoice together. The first saw the old document beside the new invoice, and committed.

**Cause.** Only a lock protected that reply, and the lock was on a document of the old collection. A drop or a rename aborted
transactions with edits there, but not those with only locks. A locked read had the same hole, once a later write renewed its lease.

**Fix.** A collection that loses its name ends every lock in it (`shard/src/replaced.rs`). A read's lock lapses, so that the read is checked
as any other, and fails. Any other lock aborts its transaction.

**Test.** `a_match_that_changed_nothing_does_not_outlive_its_collection` and `nor_does_a_locked_read_under_a_new_lease`,
in `crates/router/tests/router/advances.rs`. Both fail without the fix.

**Cost.** A drop, a rename or `$out` aborts a few more transactions. Not measured.

**An independent check** reran the script, and read how such a lock meets a range move. It staged the sharding of the collection and the drop of a unique index, which the lock
[did outlive](../transactions/bug-find_one_changes_inside_transaction.md). Both are mended.
