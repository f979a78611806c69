# Third hunt: writes that are sent again

*2027-01-05 · testing · record*

Every place where a router repeats or replans a write was read, with the question: what if its first copy has run?

**Proved and fixed.** [A view that takes the name hid the receipt](../bugs/retries/bug-retry-refused-once-its-name-is-a-view.md), which the randomised test found too. [A failed `updateMany` did not count its first copy](../bugs/transactions/bug-update-many-does-not-count-its-first-copy.md).

**Proved, and fixed later.** [A write that was refused for a view ran later](../bugs/catalog/bug-write_refused_for_a_view_runs_later.md). [A retry failed at its own `$$NOW`](../bugs/retries/bug-retry_fails_at_its_own_now.md).
Both were dismissed at first, since the error is the whole command's and nothing applies twice.

**Dismissed.**
- A batch's statement that its router refuses on a second plan: the refusal goes to a group, and yields to a receipt.
- An ordered batch that stops before a statement which has run: all before that one have receipts, so none can newly fail.
- A plain insert given a second `_id`: it keeps the first.
- A searched write that is planned again: its own transaction's outcome was known, or else the command has failed as unknown.
- An `updateMany` that starts again: it can only before its first statement. Its upsert is a separate write.
- `$merge` run again as a read of a view, or after a stale snapshot: neither happens once it may have written. Its writes are ordinary batches.
- Expiry: a repeat tests the date again, and nobody is told a count.
