# A retry failed at its own `$$NOW`, though the write was applied

*2027-01-05 · retries · fixed*

**How it showed.** A retryable update's `let` divides by zero from some date on. It was applied before then, and its retry afterwards got that error, with no label.
The other way round, a late copy could run after its client had been given the error.

**Cause.** Each copy bound its variables at its own time, before anything looked for a receipt, and a failure left none.

**Fix.** If a retryable write cannot be bound, it is bound again with every variable that comes from the time left missing (`bind_to_store` in `wire/src/commands/variables.rs`).
- If that fails too, so does every copy, and the error is the whole command's as before.
- Otherwise its filters have the same timeless clauses as any copy's, and those say where its receipts are. Each update and delete goes there as
  [a refusal](bug-refused_insert_takes_effect_later.md), which is stored or yields to the receipt. With no collection it goes [to every group](../catalog/bug-write_refused_for_a_view_runs_later.md).

A `findAndModify` whose receipt says that it ran may still be unable to project its document, if the projection uses the time. It then fails with `OutcomeUnknown`, and a message that the write has been applied.

**Tests.** In `tests/test_retries.py`: `test_copies_agree_though_only_one_can_evaluate_its_let`, for eleven commands in both orders, `test_so_do_the_copies_of_a_bulk_write`,
and `test_a_retry_that_cannot_project_its_document_does_not_deny_the_write`. All fail without it.

**Cost.** Such an error takes a replicated write, and comes in `writeErrors`, so the inserts of a `bulkWrite` go on if its order lets them. Every write command copies its list of statements once. Not measured.

**Limits.** A projection that uses the time shows each copy's own.

## Independent check

A filter that can match no shard key [let a stopped batch go on](bug-stopped_batch_goes_on_in_a_late_copy.md), which is mended. pymongo raises what it does against MongoDB, with the collection and without.
The second binding and the projection were only read, and nothing was found. The first tests were not run again without the fix.
