# A cut-off router draws its clients back and fails their writes (open)

*2027-01-10 · operations · open*

**Found by** the independent check of retries' fixes, 2027-01-10. 0.5.0 does not have it.

**How it showed.** With `localThresholdMS=500`, writes that drivers do not repeat got error 11602 for as long as the cut lasted: 77 of 1,475. A driver that streams met it at each heartbeat, and one that polls far more often. With the default threshold none of 1,447 failed.

**Cause.** A cut-off router [now answers a stock driver's `hello`](../../decisions/leaving-drivers-their-pools.md). A refusal keeps the driver away only until the next answer, and then only the router's seeming slowness does, which is 50 ms.
That is too little for a wide threshold, or if the other router seems 35 ms slower than this one really is, as when it is far away or was itself cut off just before.

**Fix.** None yet. Failing `hello`, or holding it until it times out, clears the driver's pool, which is how 0.5.0 lost acknowledged writes. A longer delay [defeats the next drain](bug-rolling_restart_soon_after_a_routers_cut_fails_writes.md).
Failing only the monitor of a driver that is known to have no call waiting for a connection was not tried.

**Test.** As an expected failure, [the script](../../../tests/bugs/operations/cut_off_router_draws_its_clients_back_and_fails_their_writes.py).
