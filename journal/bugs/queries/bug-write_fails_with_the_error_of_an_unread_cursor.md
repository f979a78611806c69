# A write failed with the error of an unread cursor

*2027-01-09 · queries · fixed*

**Found by** the independent check of the fixes to queries, 2027-01-09.

**How it showed.** A transaction's update got "can't $divide by zero" from a document that its cursor had not reached.

**Cause.** [A write now reads open cursors to their end](../transactions/bug-transactions_cursor_gives_a_document_again.md), and passed their errors on.

**Fix.** Unless it is transient, the error is kept for the `getMore` that reaches it.

**Test.** `test_an_error_far_into_a_transactions_cursor_is_the_cursors_own`.
