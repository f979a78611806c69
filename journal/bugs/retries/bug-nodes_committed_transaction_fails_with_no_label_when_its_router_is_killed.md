# Node's committed transaction fails with no label when its router is killed (open)

*2027-01-10 · retries · open*

**Found by** the independent check of clients, 2027-01-10.

**How it showed.** `withTransaction` throws a network error with no label, for a transaction that has committed. The manual's table read that as aborted.

**Cause.** It is the driver's alone. Once one broken connection has cleared its pool, version 7.8 returns the others' errors before it labels them.

**Fix.** None is possible in a server that has been killed. The manual now says that a network error with no label leaves the outcome unknown.

**Test.** As an expected failure, [the script](../../../tests/bugs/retries/nodes_committed_transaction_fails_with_no_label_when_its_router_is_killed.py).
