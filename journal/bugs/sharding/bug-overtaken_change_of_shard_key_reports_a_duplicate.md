# A change of shard key was refused as a duplicate of its own document

*2027-01-05 · sharding · fixed*

**How it showed.** In the simulator, an update of one document's shard key got `E11000` on that document's `_id`. Nothing was lost.

**Cause.** The transaction deleted the document in one group, and lost that lock while its insert waited for another. The document's range
was then moved to that other group. The insert met the copy, and the client was told of a duplicate, though the transaction could no longer commit.

**Fix.** A transaction's insert that meets a document whose range has moved since its snapshot gets a write conflict, as any other statement on that range does.

**Test.** `a_document_that_arrived_after_the_snapshot_is_a_conflict_and_not_a_duplicate`, in `crates/shard/tests/shard/moves.rs`.

**Cost.** A true duplicate in such a range is reported only when the transaction is run again.

**Independent check.** Read: the fix only turns a duplicate into a conflict, in a transaction, so it lets no insert through.
[Changes of shard key during moves](bug-shard-key-change-fails-after-an-old-move.md) were staged, and gave no duplicate, but the
lost lock was not forced.

**A second independent check** found nothing. It read the fix against a lost lock, a lease and a failover. A duplicate that is newer than the snapshot needs a move of the snapshot, which is checked in the
group that was left before the result is shown, so a lost lock aborts the transaction first. An older one is a true duplicate. The `promises` drill's `lookup`, `unique`, `many` and `twins` held
under storms, late routers, jumping clocks and removals (seed 50101, 373,450 operations).
