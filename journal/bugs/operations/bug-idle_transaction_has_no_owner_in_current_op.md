# `$currentOp` did not say whose an idle transaction was

*2027-01-10 · operations · fixed*

**Found by** an independent check. The transaction that everyone waits for had no `appName` and no `client`, which mongos gives.

**Cause.** The name belonged to a connection, and an idle transaction has none.

**Fix.** A transaction keeps the address and the application of its latest statement's connection, by one shared pointer. Running commands gain `client` too.

**Test.** `test_a_forgotten_transaction_is_listed_and_can_be_killed`.
