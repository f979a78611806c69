# A write that had run was refused, once its name was a view's

*2027-01-05 · retries · fixed*

**How it showed.** In [the randomised test](../../decisions/randomised-orders.md). A retryable write ran. Its collection was then renamed or dropped, and a view took the name, as in an ordinary migration.
The driver's retry was refused with `CommandNotSupportedOnView`, which says that nothing was written.

**Cause.** The router refused a write to a view before it looked for a receipt.

**Fix.** It first asks the groups that the name's entry lists for receipts, as it does for a name that is unused (`recall_or_create`, in `router/src/write/missing.rs`).

**Test.** `a_write_that_has_run_is_not_refused_because_a_view_has_since_taken_its_name`, in `crates/router/tests/router/receipts.rs`.

**Cost.** A retryable write to a view is refused only after a read of the catalog and a request to those groups, so it waits while one of them elects.

## Independent check

[A hunt](../../reviews/third-hunt-resends.md) found the same bug by reading. Its test, `nor_is_it_refused_because_a_view_has_taken_the_name`, has six kinds of write, retryable or not, that
have run or have not. It failed before this fix, and passes with it.

**It had mended half.** A write that had found no collection, and been answered so, was still refused when it was sent again, and [the model had been relaxed](../../reviews/changed-tests.md#the-models-repeat-of-a-miss) to allow that.
Its receipt is in every group, and the name's entry lists none. If a view's entry lists none, any one group that answers is now asked. `a_write_that_found_no_collection_is_not_refused_because_a_view_has_since_taken_its_name`
fails without that. It costs such a refusal one more read of the catalog and one request.

A later check found that one group's receipt [does not show that every group has it](bug-refusal-that-a-group-never-stored.md), which is mended. The refusal [now leaves one](../catalog/bug-write_refused_for_a_view_runs_later.md) too.
