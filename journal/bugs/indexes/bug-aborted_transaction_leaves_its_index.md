# An aborted transaction left its index behind

*2027-01-05 · indexes · fixed*

**How it showed.** A transaction made a unique index on a new collection, and aborted. The index stayed, and refused other clients' writes.
A validator that it made with `create` stayed too.

**Cause.** The catalog takes no part in transactions, so these commands took effect at once.

**Fix.** `create` and `createIndexes` are refused by name in a transaction, with error 263.

**What remained.** An insert or an upsert in a transaction still made its collection. That was [fixed later](../catalog/bug-aborted_transaction_leaves_its_collection.md).

**Test.** `test_an_aborted_transaction_leaves_no_rule_behind`, in `tests/test_snapshots.py`. It fails without the fix.

**Cost.** A feature is missing: MongoDB allows both commands in a transaction, on a new collection.

**An independent check** sent `create` for a view, `createIndexes`, `collMod`, `drop`, `dropIndexes`, `renameCollection`, `shardCollection` and `dropDatabase`
in a transaction on real processes. Each was refused.
