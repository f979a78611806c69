# A transaction that gives a document a new shard key fails throughout a move

*2027-01-10 · sharding · fixed*

**Found by** an independent check, 2027-01-10.

**How it showed.** A transaction deleted a document in a moving range, and inserted it in a range of the recipient. It took 105 tries and 25 s, with no rival.

**Cause.** An insert may not write over an arriving copy with its `_id`, and in a transaction it cannot wait for one. That copy would go only after the transaction's own commit.

**Fix.** A transaction's insert or upsert takes a numbered place beside the copy, [as an update of the shard key does](bug-new_shard_key_waits_for_a_whole_move.md), and locks the first place so that no other insert takes it.
If the original is still there, the two are twins, as they would have been without the move. An insert outside a transaction still waits.

**Test.** `a_transaction_takes_a_document_from_a_moving_range_to_its_recipient`, and the script.
