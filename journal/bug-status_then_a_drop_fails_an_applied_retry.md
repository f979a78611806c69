# After a status query and a drop, an applied write's retry failed

**How it showed.** A retryable update was applied, `transactionStatus` said `committed`, and its collection was dropped. The retry got `TransactionTooOld`. [The script](../tests/bugs/status_then_a_drop_fails_an_applied_retry.py) shows it.

**Cause.** The query makes every group that has no record refuse the number. A write to a missing collection goes to every group, and one refusal failed it.

**Fix.** After that refusal, the router asks the groups that the name's entry lists, and repeats a real collection's receipt if they have one (`settle_unplaced`, in `router/src/write/missing.rs`). It stores nothing, and runs nothing.

**Test.** `a_write_whose_status_was_asked_for_is_still_answered_after_a_drop`, in `router/receipts.rs`. It fails without the fix.

**Cost.** Such a refusal takes one more read of the catalog, and a request to those groups.

**Limit.** It does not mend [the retry of a miss](bug-status_fails_the_retry_of_a_miss_that_a_group_slept_through.md).

## Independent check

**It holds.** Its test fails with the fix taken out. It repeats only what a real collection gave, so it cannot make a commit or undo a refusal. It met a status query at every step of a paused copy, in
[the stories of the two rounds](bug-failed_write_is_called_committed_after_a_drop.md#independent-check). By reading, a copy still gets `TransactionTooOld` if the collection is made again at that very moment, and the next gets the receipt.
