# After a status query and a drop, an applied write's retry failed

**How it showed.** A retryable update was applied, `transactionStatus` said `committed`, and its collection was dropped. The retry got `TransactionTooOld`. [The script](../tests/bugs/status_then_a_drop_fails_an_applied_retry.py) shows it.

**Cause.** The query makes every group that has no record refuse the number. A write to a missing collection goes to every group, and one refusal failed it.

**Fix.** After that refusal, the router asks the groups that the name's entry lists, and repeats a real collection's receipt if they have one (`settle_unplaced`, in `router/src/write/missing.rs`). It stores nothing, and runs nothing.

**Test.** `a_write_whose_status_was_asked_for_is_still_answered_after_a_drop`, in `router/receipts.rs`. It fails without the fix.

**Cost.** Such a refusal takes one more read of the catalog, and a request to those groups.

**Limit.** The retry of a miss has [a fix of its own](bug-status_fails_the_retry_of_a_miss_that_a_group_slept_through.md).

## Independent check

**It holds.** Its test fails with the fix taken out. It repeats only what a real collection gave, so it cannot make a commit or undo a refusal. It met a status query at every step of a paused copy, in
[the stories of the two rounds](bug-failed_write_is_called_committed_after_a_drop.md#independent-check). By reading, a copy still gets `TransactionTooOld` if the collection is made again at that very moment, and the next gets the receipt.

**Still open.** A router may have the route of an earlier collection of that name. Its group refuses the number before it notices that the route is stale (`run_alone` and `recall`, in the shard), so the retry
gets `TransactionTooOld`. `a_write_whose_status_was_asked_for_is_answered_by_the_route_of_an_earlier_collection` shows it, and is expected to fail. Checking the route first should mend it, but has not been tried.
Under load, with about 7 drops a second, 31 of 266 applied updates whose status was asked before a retry had a copy refused. Which of the two causes each met is not known.
