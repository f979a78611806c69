# A transaction's cursor gave a document again

*2027-01-09 · transactions · fixed*

Found by the independent check of clients, 2027-01-09. A loop that raised each invoice's indexed total met some twice, and charged them twice. MongoDB 8.3 does the same, but the manual promises a cursor one snapshot.

**Cause.** Each page is read with the transaction's writes as they are by then.

**Fix.** Before a transaction writes, its router reads the rest of its open cursors on that collection, and of its open pipelines (`read_cursors_to_end`). They spill to the disk as a sort does.
Skipping `_id`s that had been given would not mend a document that moves behind the cursor, and a group keeps no earlier states of a transaction's edits.

**Cost.** The first write waits for all of such a cursor, even if its client never reads on.

**Test.** `test_a_transactions_cursor_gives_each_document_once_though_it_moves_them`.
