# After a status query and a drop, an applied write's retry failed

**How it showed.** A retryable update was applied, `transactionStatus` said `committed`, and its collection was dropped. The retry got `TransactionTooOld`. [The script](../tests/bugs/status_then_a_drop_fails_an_applied_retry.py) shows it.

**Cause.** The query makes every group that has no record refuse the number. A write to a missing collection goes to every group, and one refusal failed it.

**Fix.** After that refusal, the router asks the groups that the name's entry lists, and repeats a real collection's receipt if they have one (`settle_unplaced`, in `router/src/write/missing.rs`). It stores nothing, and runs nothing.

**Test.** `a_write_whose_status_was_asked_for_is_still_answered_after_a_drop`, in `router/receipts.rs`. It fails without the fix.

**Cost.** Such a refusal takes one more read of the catalog, and a request to those groups.

**Limit.** It does not mend [the retry of a miss](bug-status_fails_the_retry_of_a_miss_that_a_group_slept_through.md).
