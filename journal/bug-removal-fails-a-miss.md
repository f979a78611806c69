# A group's removal failed a write to a missing collection

**How it showed.** An independent check paused a retryable update in a missing collection, and removed a group. The update got `InternalError`, which no driver retries. Nothing was written, and a repeat got the right answer.

**Cause.** The router had listed the groups before the pause. The removed one's part of the round came back unsent, and that was taken for a reply that did not fit.

**Fix.** The round gives no results, and the write starts again, as it does when a group has joined (`miss_in`, in `router/src/write/missing.rs`).

**Test.** `a_paused_miss_agrees_across_a_removal`, in `router/receipts.rs`. It fails without the fix.

**Cost.** None.
