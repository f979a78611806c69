# After a status query and a drop, an applied write's retry failed

*2027-01-05 · retries · fixed*

**How it showed.** A retryable update was applied, `transactionStatus` said `committed`, and its collection was dropped. The retry got `TransactionTooOld`. [The script](../../../tests/bugs/retries/status_then_a_drop_fails_an_applied_retry.py) shows it.

**Cause.** The query makes every group that has no record refuse the number. A write to a missing collection goes to every group, and one refusal failed it.

**Fix.** After that refusal, the router asks the groups that the name's entry lists, and repeats a real collection's receipt if they have one (`settle_unplaced`, in `router/src/write/missing.rs`). It stores nothing, and runs nothing.

**Test.** `a_write_whose_status_was_asked_for_is_still_answered_after_a_drop`, in `router/receipts.rs`. It fails without the fix.

**Cost.** Such a refusal takes one more read of the catalog, and a request to those groups.

**Limit.** The retry of a miss has [a fix of its own](bug-status_fails_the_retry_of_a_miss_that_a_group_slept_through.md).

## Independent check

**It holds.** Its test fails with the fix taken out. It repeats only what a real collection gave, so it cannot make a commit or undo a refusal. It met a status query at every step of a paused copy, in
[the stories of the two rounds](../catalog/bug-failed_write_is_called_committed_after_a_drop.md#independent-check). By reading, a copy still gets `TransactionTooOld` if the collection is made again at that very moment, and the next gets the receipt.

Under load, with about 7 drops a second, 31 of 266 applied updates whose status was asked before a retry had a copy refused. Whether each met that moment or the old route below is not known, and that load has not been run since.

## By an old route

**How it showed.** The check found that a router may have the route of an earlier collection of that name. Its group refused the number before it noticed that the route was stale, so the retry got `TransactionTooOld`.

**Fix.** A group that has refused a number says first that the route is stale (`barred`, in `shard/src/commit.rs`, for `run_alone` and `recall`). The copy then goes the way of one whose router had the present route.
A number that a later one has passed, or whose receipts have expired, is still refused by any route. A first try checked the route before those refusals too, and failed `a_forgotten_collection_takes_no_late_copy_no_stale_route_and_no_old_read`.

**Tests.** In `router/receipts.rs`, `a_write_whose_status_was_asked_for_is_answered_by_the_route_of_an_earlier_collection` and `a_searched_write_whose_status_was_asked_for_is_answered_by_an_old_route` fail without the fix.
`an_old_route_does_not_take_a_write_round_a_refusal` guards its bounds.

**Cost.** Such a copy loads the route and asks again, even if it is then refused.

**Independent check: it holds.** By reading, and a run of the router's and the shard's tests. A barred request still runs nothing and stores nothing; only its error differs. By the new route it is a copy that any router could have sent,
and meets the same refusals, so a write that was called `aborted` gains no way to run. `StaleRouting` is given only where `routed` gives it to a number that is not barred, so the router waits for a later route as it would then, and there is no new loop.
A seal only asks whether the look-up failed, so it refuses as before. This check ran no real processes, no load and no simulator seeds.
