# A copy with an old route was told "no match" though the write had run

*2027-01-05 · retries · fixed*

**How it showed.** Found by reading, and then staged. A retryable update without the shard key was paused in its router. Its collection was dropped and made again in another group, where a second copy ran.
That collection was dropped too, and a third copy left a miss in every group. The first copy then said that it had matched nothing. The data was right.

**Cause.** A write that is searched for asks the home of its receipt whenever anything goes wrong. That group gave any receipt that it had, even by an old route. But a miss or a refusal holds only if no other group has a better receipt.

**Fix.** By an old route, a group gives neither. It says that the route is stale, as it does when it has no receipt (`recall`, in `shard/src/commit.rs`).

**Test.** `a_copy_with_an_old_route_does_not_take_a_miss_for_its_answer`, in `router/receipts.rs`. It fails without the fix.

**Cost.** Such a copy loads the route, and asks again.

## Independent check

**It holds.** Its test fails with the fix taken out. The copy goes the way of one that finds no receipt, so it waits for nothing that such a copy does not. `Forestalled` is still given by an old route, but is confirmed only by
a current one. Writes without the shard key were in [the stories of the two rounds](../catalog/bug-failed_write_is_called_committed_after_a_drop.md#independent-check). A refusal by an old route was only read, not staged.
