# A batch that a text search stopped goes on in a late copy

*2027-01-09 · retries · fixed*

**Found by** the independent check of statuses, 2027-01-09.

**How it showed.** An ordered batch stopped at a `$text` update, for want of an index, during another group's election. Once the index existed, a late copy applied the next update.

**Cause.** A filter that can match no key leaves its receipt in any group that answers, unless copies could be answered differently. That allowed for a hint's missing index, but not for that of `$text` or `$near`.

**Fix.** `WriteOp::needs_index` covers all three. Such a write now waits for the one group that keeps its session's receipts.

**Test.** `a_batch_that_a_missing_text_index_has_stopped_does_not_go_on_in_a_late_copy`, in `crates/router/tests/router/batches.rs`.
