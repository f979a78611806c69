# A short outage ended streams and transactions behind a load balancer

*2027-01-10 · operations · fixed*

**Found by** the independent check of clients, 2027-01-10.

**How it showed.** A pause of 6 s ended all four drivers' streams, and failed about 180 of Node's transactions.

**Cause.** Every router sent its clients away, though none could serve.

**Fix.** It went with [sending drivers away only if it helps](../../decisions/leaving-drivers-their-pools.md). Which part of that ended it was not traced.

**Test.** `tests/test_drivers_writes.py` and `tests/test_cut_off_streams.py` guard that change. See also [the script](../../../tests/bugs/operations/short_outage_ends_streams_and_transactions_behind_a_load_balancer.py).
