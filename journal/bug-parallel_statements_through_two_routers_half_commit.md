# Parallel statements through two routers committed half of a transaction

**How it showed.** Node's driver marks every statement as the first until one has been answered. Behind one address that stands
for several routers, each router began an attempt of its own, every statement said `ok`, and the commit applied one router's share.

**Cause.** A router joined a second start only within its own process, and no one place heard of all of an ID's attempts.

**Fix.** A router must win the ID at [its session's seats](one-fate.md) before the first statement runs, and again before it seals.
The second router loses, and its claim makes the first one's commit fail. Both say `TransientTransactionError`.

**Tests.** `test_a_transaction_split_between_routers_commits_no_part` in `tests/test_one_fate.py`, `router/tests/router/claims.rs`,
and the simulator's `STRAY_SEEDS`, which fail with either claim switched off.

**Cost.** Two more replication rounds for each transaction, and a majority of the seats; [the design](one-fate.md#what-it-costs) has the figures.
