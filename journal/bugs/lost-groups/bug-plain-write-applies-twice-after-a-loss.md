# A write that was not retryable applied twice, once its group was lost

*2027-01-05 · lost-groups · fixed*

**How it showed.** A group applied a write, and its answer did not reach the router. The document went to another group by a change of shard key. The first group was lost, and the loss was accepted while the router still waited.
A write without the shard key then applied again, an upsert made a second document, and a write with the key said that it had matched nothing.

**Cause.** The router sent the write on to the successor, or believed the successor's refusal of its commit. A move takes a write's number along, and a change of shard key does not. Seats know only of retryable writes.

**Fix.** A write outside a transaction fails with `OutcomeUnknown` if it had been sent to the lost group and not answered (`note_listing` in `router/src/runtime/links.rs`). One that was never sent still goes on.
And a coordinator reports no abort if all of its groups have been replaced since it sealed them (`router/src/transaction/commit.rs`).

**Test.** `a_plain_write_that_a_lost_group_may_have_applied_is_not_sent_again` in `crates/router/tests/router/losses.rs` showed all three before.

**Cost.** Such a write may get the error though it never ran. Each request that is sent is looked up once more in the router's table. Not measured.
One that has been turned away, and whose new route counts a loss, [waits for a listing of the groups](bug-cut_off_router_counts_forgotten_losses.md), as a retryable one does.

**A write that was turned away.** One that had been applied, and was then turned away because its range had moved, ran again if the range's new group was lost. Now a command that has had a plain write turned away
fails with `OutcomeUnknown` if its router has heard of a loss since it sent that write (`call_by` in `router/src/routing/ask.rs`). That too may be a write that never ran.
`a_plain_write_that_was_turned_away_is_not_sent_again_after_a_loss` showed a second document, a duplicate key and a match of nothing before.

## Independent check

It held for what it covers. Each of its test's four writes fails without it. The scripts about losses in `tests/bugs` give the same verdicts as before on real processes.

**Read:** a commit with no groups returns before the new check, and a removed group is no successor. Requests are sent again at the same times as before.
**Found:** the write that was turned away. It takes no close timing, only a router that pauses with the write unanswered.

**A second check, of the fix for that write.** It held. Its test fails without it, with a second document.

- **Staged, and kept** as `a_plain_write_that_was_turned_away_goes_on_if_no_group_has_been_lost_since`: with no loss, or one a minute old, such a write succeeds and applies once, even as a new router's first command.
  A router lists the groups before it can call any, so an old loss is never news to it in the middle of a write.
- **Staged once:** an update, an `updateMany` and an insert, with and without a change of shard key, losing each of three groups. None applied twice. A retryable update or insert still succeeds unless its range's new group is the lost one.
- **Read:** a transaction's writes, and those of a retryable command, never set the mark. Each write to the catalog is an operation of its own, by a route that does not go stale.
- **Cost:** the loss of any group gives the error, even one that never held the range. The mark lasts to the end of the command, so a long batch can fail well after the write that was turned away has been answered.
  A router that has been cut off since before a loss can give the error to the commands that it is running when it hears.
- **Not tried:** real processes.

**A loss while it is run again as a transaction,** which does not carry the mark, was staged later, and **did not show a bug**. The write was applied, its collection was sharded, and its second try was held up while the home of its receipt was lost.
That try went on at every step of the acceptance. It never committed: the write was answered from its receipt, or got `OutcomeUnknown`. `a_plain_write_that_is_being_run_again_as_a_transaction_applies_once_across_a_loss` keeps every ninth step.
Upserts and two losses were not staged so.
