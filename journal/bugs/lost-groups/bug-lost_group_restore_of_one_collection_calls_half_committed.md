# The repair of one collection called half of a transaction committed

*2027-01-09 · lost-groups · fixed*

**Found by** an independent check, 2027-01-09. After `--lost-group --collection`, a transaction with one of its two writes back went from unknown to `committed`.

**Cause.** The backup's outcomes were stored as certain before anything was inserted, because the marking needed them in the catalog.

**Fix.** For the marking they are stored only as `spared`. They become certain once every loss of the backup's collections is repaired, with no document in doubt and nothing kept from an older backup.
A transaction that also wrote to a healthy group would still be `committed` by that one's ledger. So a repair that leaves a loss out marks the backup's own transactions too, and the one that completes it takes those marks back.

**Cost.** Between the two, every transaction from before the loss is unknown, even one that never touched the lost group.

**Test.** `test_a_repair_calls_a_transaction_committed_only_while_it_is_whole`, in `tests/test_lost_group_restore.py`.
