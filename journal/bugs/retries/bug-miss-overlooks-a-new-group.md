# A write was told "no match" though a copy had run in a new group

*2027-01-05 · retries · fixed*

**How it showed.** In a check of [the receipts of refusals](../catalog/bug-write_refused_for_a_view_runs_later.md). A router found no collection, listed the groups, and was paused. A group joined, the collection was made there, and a copy of the
write changed a document. The router went on, and said that nothing had matched.

**Cause.** It left its receipts in the groups that it had listed. The new one was never asked, and had been given its elder's receipts too early to have this one. A refusal took the same path.

**Fix.** The groups are listed again once the receipts are stored, and the write is planned afresh if one is new (`miss_in_all`, in `router/src/write/missing.rs`). A group that is listed after that gets the receipt from its elder.

**Test.** `a_paused_refusal_or_miss_agrees_with_a_copy_in_a_group_that_has_joined_meanwhile`, in `router/receipts.rs`. It fails without the fix.

**Cost.** One more read of the catalog for a retryable write to a view or a missing collection. Not measured.

## Independent check

**It holds.** The test fails with the second listing taken out. By reading, the write is planned afresh only once for each group that is listed or formed again, so it cannot loop, and a group that leaves or is stuck joining causes no new plan.
A new plan meets the receipts of the last, so nothing runs twice. No join was staged with real processes.
