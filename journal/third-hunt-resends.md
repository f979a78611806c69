# Third hunt: writes that are sent again

Every place where a router repeats or replans a write was read, with the question: what if its first copy has run?

**Proved and fixed.** [A view that takes the name hid the receipt](bug-retry-refused-once-its-name-is-a-view.md), which the randomised test found too. [A failed `updateMany` did not count its first copy](bug-update-many-does-not-count-its-first-copy.md).

**Dismissed.**
- A batch's statement that its router refuses on a second plan: the refusal goes to a group, and yields to a receipt.
- An ordered batch that stops before a statement which has run: all before that one have receipts, so none can newly fail.
- A plain insert given a second `_id`: it keeps the first.
- A searched write that is planned again: its own transaction's outcome was known, or else the command has failed as unknown.
- An `updateMany` that starts again: it can only before its first statement. Its upsert is a separate write.
- `$merge` run again as a read of a view, or after a stale snapshot: neither happens once it may have written. Its writes are ordinary batches.
- Expiry: a repeat tests the date again, and nobody is told a count.
- A late copy of a write that was refused for a view, after that view has been dropped: it can run. Only an error in `writeErrors` is promised to be final, and this is the whole command's.
- A retry whose `let` fails only at its own `$$NOW`: that too is an error of the whole command, and nothing applies twice.
