# Parallel statements through two routers committed half of a transaction

*2027-01-05 · transactions · fixed*

**How it showed.** Node's driver marks every statement as the first until one has been answered. Behind one address that stands
for several routers, each router began an attempt of its own, every statement said `ok`, and the commit applied one router's share.

**Cause.** A router joined a second start only within its own process, and no one place heard of all of an ID's attempts.

**Fix.** A router must win the ID at [its session's seats](../../decisions/one-fate.md) before the first statement runs, and again before it seals.
The second router loses, and its claim makes the first one's commit fail. Both say `TransientTransactionError`.

**Tests.** `test_a_transaction_split_between_routers_commits_no_part` in `tests/test_one_fate.py`, `router/tests/router/claims.rs`,
and the simulator's `STRAY_SEEDS`, which fail with either claim switched off.

**Cost.** Two more replication rounds for each transaction, and a majority of the seats; [the design](../../decisions/one-fate.md#what-it-costs) has the figures.

**An independent check** ran 3,282 transactions on real processes, with parallel first statements and later ones dealt to two routers.
Three in five of their commits were raced by an abort, a second start or a status from the other router. Meanwhile the cluster grew from
one group to four and shrank to two, and six primaries were killed, two of them the catalog's. 907 committed, each whole. Beside them
PyMongo ran a retryable write, a read-only transaction and a writing one on one session 1,641 times, with no error. In the router's tests
the check added full disks, handovers, a paused router, and groups added and removed at once, which all held, and lost disks,
which [did not](../lost-groups/bug-seats-after-lost-disks.md). The changed tests are as strict as they were.
