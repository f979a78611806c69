# An aborted transaction left its index behind

**How it showed.** A transaction made a unique index on a new collection, and aborted. The index stayed, and refused other clients' writes.
A validator that it made with `create` stayed too.

**Cause.** The catalog takes no part in transactions, so these commands took effect at once.

**Fix.** `create` and `createIndexes` are refused by name in a transaction, with error 263.

**What remains.** An insert or an upsert in a transaction still makes its collection, which stays if the transaction aborts. It is empty
and has no rule, but it is listed, and a view or a rename cannot take its name without a drop. Dropping it on an abort could destroy another
client's acknowledged insert, and refusing the insert would break ordinary applications.

**Test.** `test_an_aborted_transaction_leaves_no_rule_behind`, in `tests/test_snapshots.py`. It fails without the fix.

**Cost.** A feature is missing: MongoDB allows both commands in a transaction, on a new collection.

**An independent check** sent `create` for a view, `createIndexes`, `collMod`, `drop`, `dropIndexes`, `renameCollection`, `shardCollection` and `dropDatabase`
in a transaction on real processes. Each was refused. The collection that stays is shown by `tests/bugs/aborted_transaction_leaves_its_collection.py`, and is open.
