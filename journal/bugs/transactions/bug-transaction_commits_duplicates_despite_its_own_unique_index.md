# A transaction committed duplicates despite its own unique index

*2027-01-09 · transactions · fixed*

Found by the independent check of definitions, 2027-01-09.

Its `createIndexes` found the index, another client dropped that, and its duplicates committed.

**Cause.** The answer came from the catalog, and nothing recorded it.

**Fix.** The transaction keeps what it was told. Each later statement's route must be of the same collection and have those indexes, or it fails with a transient error. After its first write the group aborts it at any change, as before. One that never uses the collection again may commit, as if it had come first. Making the other client wait, as MongoDB does, would need a lock in the catalog.

**Test.** `test_a_transaction_notices_the_loss_of_an_index_that_it_asked_for` in `tests/test_write_rules.py`.
