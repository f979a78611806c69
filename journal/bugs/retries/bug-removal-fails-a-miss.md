# A group's removal failed a write to a missing collection

*2027-01-05 · retries · fixed*

**How it showed.** An independent check paused a retryable update in a missing collection, and removed a group. The update got `InternalError`, which no driver retries. Nothing was written, and a repeat got the right answer.

**Cause.** The router had listed the groups before the pause. The removed one's part of the round came back unsent, and that was taken for a reply that did not fit.

**Fix.** The round gives no results, and the write starts again, as it does when a group has joined (`miss_in`, in `router/src/write/missing.rs`).

**Test.** `a_paused_miss_agrees_across_a_removal`, in `router/receipts.rs`. It fails without the fix.

**Cost.** None.

**What that left.** If the router has also seen the removed group's nodes silent for three seconds, `ask_again` gives `SnapshotUnavailable` before this fix is reached. Nothing is written then either, and a repeat gets the right answer.
[`a_paused_miss_outlasts_a_removed_group_whose_nodes_have_stopped`](../../../crates/router/tests/router/receipts.rs) shows it. That error is meant for a read of an earlier time, so `miss_in` now starts again on it too, if one of its groups has been removed.

## Independent check

**It holds.** Its test fails with the fix taken out. The rest is by reading. The round's collection has no later route, so only a group's removal leaves a part unsent, and the next list lacks that group: the write starts again at most
once for each removal. Every caller takes an empty result to mean "start again". It records no outcome, confirms no miss and revises no entry, and the receipts that other groups took are those that a dead router would leave.

It found the limit above, which was staged later. Not tried: real processes under load.
