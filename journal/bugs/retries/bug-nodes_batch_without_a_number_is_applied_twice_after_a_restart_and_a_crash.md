# Node's batch without a number was applied twice

*2027-01-10 · retries · fixed*

**Found by** the independent check of clients, 2027-01-10.

**How it showed.** 100 increments were doubled, after a restart and then a crash.

**Cause.** A closing router's labels gave a `bulkWrite` with no number more tries.

**Fix.** It went with [sending drivers away only if it helps](../../decisions/leaving-drivers-their-pools.md). Which part of that ended it was not traced.

**Test.** `tests/test_drivers_writes.py` and `tests/test_cut_off_streams.py` guard that change. See also [the script](../../../tests/bugs/retries/nodes_batch_without_a_number_is_applied_twice_after_a_restart_and_a_crash.py).
