# Nothing named the way out of endless unknown outcomes

*2027-01-09 · lost-groups · fixed*

**Found by** an independent check, 2027-01-09. After the only group's loss with a silent router, each transaction whose router dies is unknown, and its driver repeats the commit for two minutes.

**Cause.** That is [the price of taking no replay for proof](bug-replayed_transaction_makes_a_later_commit_aborted.md). `forgetUnknownOutcomes` ends it, but neither the error nor the runbook said so.

**Fix.** Both now do. The outcome itself is unchanged until that command is run, since the cluster cannot tell this history from the replay's.

**Test.** [The script](../../../tests/bugs/lost-groups/routers_death_long_after_a_loss_hangs_a_new_transaction.py).
