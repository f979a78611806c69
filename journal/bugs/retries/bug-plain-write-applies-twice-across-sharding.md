# A write that was not retryable could apply twice, or deny that it had applied

*2027-01-05 · retries · fixed*

**How it showed.** Found by reading, and staged in a test. An `updateOne` or `deleteOne` without the future shard key, from a client with `retryWrites=false`, ran in an unsharded collection, and its reply was held up.
The collection was sharded and a range moved. The router sent the write again, was told that its route was stale, searched for a match, and applied it a second time. The client was told of one.
And if the collection had been renamed meanwhile, the client was told that nothing had matched, though the change was there under the new name.

**Cause.** A router repeats any write under an ID of its own, and that leaves a receipt. But a searched write looked for it only if the client could retry, or the filter gave the whole shard key. A write
to a missing collection looked only if the client could retry.

**Fix.** Both look for the receipt of any write that has been sent before (`id_if_repeated` in `router/src/write/batch.rs`), as inserts and refused writes already did.

**Tests.** `a_write_applies_once_though_its_collection_is_sharded_meanwhile` and `a_write_that_ran_before_its_collection_was_renamed_is_not_told_that_it_matched_nothing`,
in `router/in_flight.rs`. Both fail without the fix.

**Cost.** Such a write, once it has met a stale route, needs the groups that a retryable one would: the one that keeps its receipt, or those of a collection that is gone. Not measured.

## Independent check

By reading, the fix is sound. A hunt through [every other place that sends a write again](../../reviews/third-hunt-resends.md) found two more of its kind.
