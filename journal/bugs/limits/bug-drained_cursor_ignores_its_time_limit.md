# A cursor that a write read to its end ignored its `maxTimeMS`

*2027-01-09 · limits · fixed*

**Found by** staging a lead of an independent check, 2027-01-09.

**How it showed.** In a transaction, a write waited for an endless pipeline whose own limit had long passed.

**Cause.** Before a write, the transaction's cursors are read to their end, and only the write's limit applied.

**Fix.** The cursor's applies too. The write then goes ahead, and the error waits for whoever reads the cursor.

**Test.** `test_a_write_waits_for_its_transactions_cursor_no_longer_than_that_may_run`.
