# Node's bulk write applied a batch twice in an orderly restart

*2027-01-10 · retries · fixed*

**Found by** the independent check of drivers, 2027-01-10.

**How it showed.** `client.bulkWrite` of 100,100 increments returned success, and had applied 200,100.

**Cause.** A closing router held new commands until the first batch had ended, and then refused them with `ShutdownInProgress`. That cleared the pool while the second batch waited for a connection.
The driver then goes back to the batch that it built last, which is the first.

**Fix.** A router [never clears a driver's pool](../../decisions/leaving-drivers-their-pools.md). It refuses with 11602, and answers a pool's handshakes to the end. So the second batch is built, sent and refused, and it is the one that is repeated.

**What is left.** A router that is killed while a later batch waits for a connection. A call of one batch, which is up to 100,000 writes and 48 MB, is safe.

**Tests.** [The script](../../../tests/bugs/retries/nodes_bulk_write_applies_a_batch_twice_in_its_routers_orderly_restart.py), the restart in `tests/test_drivers_writes.py`, and `a_router_that_is_stopping_leaves_a_driver_its_pool_and_serves_those_who_wait_for_it` (wire).
