# A lease vouched for the absence of a twin

*2027-01-05 · lost-groups · fixed*

**How it showed.** A transaction read a document, with a lock. It then looked for the same `_id` under another shard key, in the same group, and found nothing. That key's range moved away, and a client inserted the
[twin](../../decisions/twins.md) there. The transaction met a newer write, moved its snapshot, and now found the twin: one query, two answers.

**Cause.** A read is not checked again when the snapshot moves, if its filter names one document and the transaction has a lease on the lock of that place. The second read had the same place as the first, so it counted as
locked. But a lock holds back only the range of the document that is there.

**Fix.** Only a read that found the document rests on its lock (`note_read`, in `router/src/transaction/state.rs`). One that missed is checked as any other.

**Test.** `a_lock_on_a_document_does_not_keep_its_twin_absent`, in `router/advances.rs`.

**Cost.** One more read when such a transaction moves its snapshot. No format changes.

## Independent check

The fix holds, and its test fails without it. Every other reply that rests on a lock was gone through: a write that misses is read again, and one that fails fixes the snapshot. One more had the same fault, and is fixed:
[a write whose version the transaction has itself deleted](../sharding/bug-range_leaves_a_key_that_was_passed_through.md). After that, [a random search](../sharding/bug-range_leaves_a_key_that_was_passed_through.md#a-random-search-for-others) found nothing.
