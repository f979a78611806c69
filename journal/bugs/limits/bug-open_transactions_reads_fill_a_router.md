# Open transactions' reads filled a router

*2027-01-09 · limits · fixed*

**Found by** the independent check of overload, 2027-01-09.

**How it showed.** One connection left 9,000 transactions open, each with a filter of 200 KB, and the router passed 2 GiB.

**Cause.** A transaction keeps its queries so that its snapshot can move, and no pool counted them, or the transactions.

**Fix.** After each statement a transaction is counted in its client's share, as an idle cursor is. When memory is short, large reads are forgotten and the snapshot is fixed, which risks only a conflict. When even 4 KiB do not fit, it is aborted with error 146. The script's router now peaks at 213 MiB.

**Test.** `test_open_transactions_count_towards_their_clients_share`.
