# A short outage failed Java's transactions that waited for a connection

*2027-01-10 · operations · fixed*

**Found by** the independent check of drivers, 2027-01-10.

**How it showed.** After a pause of 4 s in all nodes, `withTransaction` gave up with `MongoConnectionPoolClearedException`.

**Cause.** A cut-off router failed `hello`. Only Node's driver was spared that.

**Fix.** A router [keeps its clients if no other is better](../../decisions/leaving-drivers-their-pools.md), and never fails a driver's `hello`.

**Tests.** [The script](../../../tests/bugs/operations/short_outage_fails_javas_transactions_that_wait_for_a_connection.py), and `test_a_pause_of_every_node_costs_only_time`.
