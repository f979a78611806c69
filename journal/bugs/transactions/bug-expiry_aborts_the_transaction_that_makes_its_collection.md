# Expiry aborted the transaction that made its collection

*2027-01-09 · transactions · fixed*

Found by the independent check of definitions, 2027-01-09.

The commit got 251, with no rival.

**Cause.** A pass that found its route old loaded the name as a change of definition does, which drops a provisional collection.

**Fix.** It only asks whether the collection exists, and passes over one that does not yet.

**Test.** `test_expiry_leaves_a_transactions_new_collection_alone` in `tests/test_write_rules.py`.
