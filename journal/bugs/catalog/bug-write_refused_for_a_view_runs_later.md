# A write that was refused for a view ran later

*2027-01-05 · catalog · fixed*

**How it showed.** A retryable insert got `CommandNotSupportedOnView`, which says that nothing was written. The view was dropped, and a late copy of the insert ran.

**Cause.** The refusal [looked for a receipt](../retries/bug-retry-refused-once-its-name-is-a-view.md), and left none. Two others under a name with no collection left none either: that its database has no room for one more,
and that the statement is malformed, which can depend on `$$NOW`.

**Fix.** All three are now stored as a miss is (`router/src/write/missing.rs`): in every group, or while one is silent in those that the name's entry lists. The name's old groups are asked for a receipt first.

A paused router may store its refusal after another copy has run, and then the groups' receipts differ. So they are ranked wherever they meet (`StatementResult::outranks`): a write that matched, then one that found no match in a real collection,
then its error, then a refusal, then a miss. After an accepted loss, a router's refusal of a write that may be older than the loss is stored as `OutcomeUnknown`, since the receipt that it should yield to may be gone.

**Tests.** In `crates/router/tests/router/receipts.rs`: `a_write_that_was_refused_for_a_view_never_runs` and `copies_that_find_no_collection_agree_though_only_one_is_well_formed` fail without it, and
`a_refusal_that_is_stored_late_does_not_hide_what_another_copy_did` fails without the ranks. [The randomised test](../../decisions/randomised-orders.md) now repeats refused writes too. The refusals for room and after a loss have one each there too.

Under load, 16 clients sent 7,096 writes three times each, two of the copies at once, while a name went from collection to view and back 143 times and primaries were killed 14 times.
Half of the writes had [a `let` that failed in some copies](../retries/bug-retry_fails_at_its_own_now.md). The copies' replies always agreed, and so did the data.

**Cost.** `StatementResult::Missed` is a new kind of receipt. Such a refusal takes a replicated write in every group, and comes in `writeErrors`, as MongoDB gives it. Not measured. A write that is not retryable is refused as before.

## Independent check

**It was broken in four ways, which are mended:** by [a full group or a router that died half way](../retries/bug-refusal-that-a-group-never-stored.md), by [a group that joins](../retries/bug-miss-overlooks-a-new-group.md), and by [racing copies](../retries/bug-outranked-miss-is-found-later.md).
[A paused refusal during an election](../retries/bug-paused_refusal_disagrees_with_a_miss.md) was staged too, and mended later.

- **Drivers.** pymongo raises the same class, code and labels as against MongoDB 6.0.5, for a view, a malformed filter and a failing `let`: single writes, `findAndModify`, and batches of up to 100,000, ordered or not.
  That MongoDB has no `bulkWrite` command to compare. No other driver was tried.
- **Roles.** A refusal for want of a role leaves no receipt and looks for none. MongoDB is the same: it refuses the retry of an applied write once the role has gone, and applies a refused one once it is back.
  No promise says otherwise. The error is the whole command's, and to answer from a receipt would tell a user what they may no longer read.
- **Abuse and waits**, by reading. A refusal stores no more than a miss always could, under the same bound on a write's errors, and a full group stores none. It goes round a silent group as a miss does.
  100,000 unordered inserts into a view took 7 s to refuse. Such a batch counts a full database's definitions once for every 256, and a late copy of it may leave an empty collection once there is room.
- **Tests.** Those for a view and a quota, and the randomised one, fail if no receipt is left. The one for a loss fails if the loss is ignored.
- **Load.** 16 clients sent ordered `bulkWrite`s three times each, while the name kept changing, primaries were killed and groups joined. One of 6,972 got two replies. After the last fix, none of 23,115 did, which alone proves little at that rate.
