# A write that was refused for a view ran later

**How it showed.** A retryable insert got `CommandNotSupportedOnView`, which says that nothing was written. The view was dropped, and a late copy of the insert ran.

**Cause.** The refusal [looked for a receipt](bug-retry-refused-once-its-name-is-a-view.md), and left none. Two others under a name with no collection left none either: that its database has no room for one more,
and that the statement is malformed, which can depend on `$$NOW`.

**Fix.** All three are now stored as a miss is (`router/src/write/missing.rs`): in every group, or while one is silent in those that the name's entry lists. The name's old groups are asked for a receipt first.

A paused router may store its refusal after another copy has run, and then the groups' receipts differ. So they are ranked wherever they meet (`StatementResult::outranks`): a write that matched, then one that found no match in a real collection,
then an error, then a miss. After an accepted loss, a router's refusal of a write that may be older than the loss is stored as `OutcomeUnknown`, since the receipt that it should yield to may be gone.

**Tests.** In `crates/router/tests/router/receipts.rs`: `a_write_that_was_refused_for_a_view_never_runs` and `copies_that_find_no_collection_agree_though_only_one_is_well_formed` fail without it, and
`a_refusal_that_is_stored_late_does_not_hide_what_another_copy_did` fails without the ranks. [The randomised test](randomised-orders.md) now repeats refused writes too. The refusals for room and after a loss have no test of their own.

Under load, 16 clients sent 7,096 writes three times each, two of the copies at once, while a name went from collection to view and back 143 times and primaries were killed 14 times.
Half of the writes had [a `let` that failed in some copies](bug-retry_fails_at_its_own_now.md). The copies' replies always agreed, and so did the data.

**Cost.** `StatementResult::Missed` is a new kind of receipt. Such a refusal takes a replicated write in every group, and comes in `writeErrors`, as MongoDB gives it. Not measured. A write that is not retryable is refused as before.

**Limits**, by reading. A statement that writes nothing in either copy can still get two replies, if a router is paused between its look and its refusal while the view is dropped: two different errors, or, if a group
is silent too, an error and no match. An ordered `bulkWrite` would stop at the one, and go on after the other.
A refusal for want of a login or a role leaves no receipt and looks for none, since its sender may do neither.

Nobody has tried to break it yet.
