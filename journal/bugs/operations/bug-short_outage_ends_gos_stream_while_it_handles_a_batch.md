# A short outage ended Go's stream while it handled a batch

*2027-01-10 · operations · fixed*

**Found by** the independent check of clients, 2027-01-10.

**How it showed.** A pause of 4 s ended four of four streams.

**Cause.** A failed `hello` cleared the driver's pool.

**Fix.** It went with [sending drivers away only if it helps](../../decisions/leaving-drivers-their-pools.md). Which part of that ended it was not traced.

**Test.** `tests/test_drivers_writes.py` and `tests/test_cut_off_streams.py` guard that change. See also [the script](../../../tests/bugs/operations/short_outage_ends_gos_stream_while_it_handles_a_batch.py).
