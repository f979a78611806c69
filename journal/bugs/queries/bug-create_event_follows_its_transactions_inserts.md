# A transaction's `create` event came after its inserts

*2027-01-09 · queries · fixed*

Found by the independent check of streams, 2027-01-09.

**How it showed.** A transaction made a collection with a validator and a unique index, and inserted into it. The stream gave the insert, and up to seconds later `create` and `createIndexes`.
A collection that a transaction's insert made had no `create` at all.

**Cause.** Such a collection is provisional, and exists from its first committed write. Only its group knows when that is. The events were made of the catalog's later confirmation.

**Fix.** The group records the creation, as a row of the catalog's kind just before the first change (`shard/data/changes/creations.rs`). It has the transaction's time and ID.
The entry is marked `announced`, so that the confirmation shows nothing. That waits for the gate `ANNOUNCED_CREATIONS`; history from before it reads as it did.

The first write to be staged need not be the earliest: a plain insert can pass a transaction that is prepared. The row then moves down, which is safe because no page passes a prepare.

**Rejected.** Showing `create` when the provisional entry is stored would show aborted transactions. Dating the confirmation back would put a row beneath what streams have read.

**Cost.** One read of the catalog and three small rows for each collection that a transaction makes.

**Tests.** `test_a_transactions_collections_are_created_with_it_and_before_its_writes` in `tests/test_change_streams.py`, and
`a_creation_precedes_the_earliest_write_though_that_is_decided_last` in the router's `streams.rs`.
