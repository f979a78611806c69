# A write that was not retryable applied twice, once its group was lost

**How it showed.** A group applied a write, and its answer did not reach the router. The document went to another group by a change of shard key. The first group was lost, and the loss was accepted while the router still waited.
A write without the shard key then applied again, an upsert made a second document, and a write with the key said that it had matched nothing.

**Cause.** The router sent the write on to the successor, or believed the successor's refusal of its commit. A move takes a write's number along, and a change of shard key does not. Seats know only of retryable writes.

**Fix.** A write outside a transaction fails with `OutcomeUnknown` if it had been sent to the lost group and not answered (`note_listing` in `router/src/runtime/links.rs`). One that was never sent still goes on.
And a coordinator reports no abort if all of its groups have been replaced since it sealed them (`router/src/transaction/commit.rs`).

**Test.** `a_plain_write_that_a_lost_group_may_have_applied_is_not_sent_again` in `crates/router/tests/router/losses.rs` showed all three before.

**Cost.** Such a write may get the error though it never ran. Each request that is sent is looked up once more in the router's table. Not measured.

**Limit, by reading.** A write that its group had turned away for a stale route after applying an earlier copy, and that was between two sendings when its router heard of the loss, is still sent to the successor.

## Independent check

None yet.
