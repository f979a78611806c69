# Node's recipe for an ID names a later transaction

*2027-01-09 · transactions · fixed*

**Found by** the independent check of clients, 2027-01-09.

**How it showed.** An application saved its ID by the manual's recipe, and its body then failed before it sent anything. That ID's status was later `committed`.

**Cause.** Node's driver adds a transaction's increment to the pooled session only when it sends a command. If it sends none, the pool's next user gets the same number.

**Fix.** The recipe adds the increment itself, as a command does. Taking the ID only after the first statement would also do, but promises less. Python's and Java's drivers advance the pooled session at once.
Go's recipe reads the number from a command that is being sent, and otherwise gives 0, which no transaction has; that was only read.

**Test.** `test_a_transaction_that_sends_nothing_does_not_share_its_id_with_the_next`, in `tests/test_examples.py`, runs the manual's recipes for Node, Python and Java.
