# PyMongo's bulk write was half applied after a short outage

*2027-01-10 · retries · fixed*

**Found by** the independent check of drivers, 2027-01-10.

**How it showed.** After all nodes had paused for 4 s, 50 of 2,600 acknowledged calls of `collection.bulk_write` had made their insert and not their update.

**Cause.** A cut-off router failed `hello`, so the driver cleared its pool and failed all who waited for a connection. When PyMongo repeats a bulk write that was never sent, it sends only the first run of like writes.

**Fix.** A router [never clears a driver's pool](../../decisions/leaving-drivers-their-pools.md), and keeps its clients if no other router is better. That also removes the trigger of Java's reused numbers.

**What is left.** The driver takes the same path when a connection breaks, as when [its router is killed](bug-pymongos_transaction_commits_half_of_a_bulk_write_after_a_router_hangs_and_is_killed.md).

**Tests.** [The script](../../../tests/bugs/retries/pymongos_bulk_write_is_acknowledged_and_half_applied_after_a_short_outage.py), and the pause and the cut in `tests/test_drivers_writes.py`.
