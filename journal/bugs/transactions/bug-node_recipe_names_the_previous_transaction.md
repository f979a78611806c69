# Node's recipe named the previous transaction

*2027-01-05 · transactions · fixed*

**How it showed.** With the documented way to get a transaction's ID in Node, taken at the top of the body, an aborted
transaction was `committed` and a committed one `aborted`.

**Cause.** The recipe was `session.serverSession.txnNumber`. Node's driver, and so mongoose and mongosh, raises that only
when it sends a command. Until then the difference is in `session.txnNumberIncrement`.

**Fix.** The recipe is their sum, which is right anywhere in the body.

**Test.** `test_a_pallet_moves_and_each_transaction_has_its_own_status`. Every example now commits one move and aborts
another, and all but Go's take the ID before their first statement. With the old recipe, the three on Node's driver fail.

**Cost.** None.

**An independent check** tried the recipe in 150 bodies, before and after their first statement, against the number on
the wire: after retryable writes, after empty transactions, and in bodies that were run again. All agreed. It did not
try mongoose or mongosh.
