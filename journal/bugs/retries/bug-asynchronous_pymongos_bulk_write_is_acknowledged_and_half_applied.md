# Asynchronous PyMongo's bulk write was acknowledged and half applied

*2027-01-10 · retries · fixed*

**Found by** the independent check of clients, 2027-01-10.

**How it showed.** After a pause of 4 s, 50 of 2,500 acknowledged calls never made their update.

**Cause.** A failed `hello` cleared the driver's pool, and its retry dropped the call's later runs, as the synchronous driver's does.

**Fix.** It went with [sending drivers away only if it helps](../../decisions/leaving-drivers-their-pools.md). Which part of that ended it was not traced.

**Test.** `tests/test_drivers_writes.py` and `tests/test_cut_off_streams.py` guard that change. See also [the script](../../../tests/bugs/retries/asynchronous_pymongos_bulk_write_is_acknowledged_and_half_applied.py).
