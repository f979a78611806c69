# A restart soon after the other router's cut failed writes

*2027-01-10 · operations · fixed*

**Found by** the independent check of retries' fixes, 2027-01-10. It was in no release.

**How it showed.** One router was cut off for 45 s, and was well again when the other was restarted. Writes that drivers do not repeat failed with error 11602.

**Cause.** A cut-off router [seems slow](../../decisions/leaving-drivers-their-pools.md), by 250 ms, which was meant to be less than a drain's 500 ms. But it gave that at every heartbeat, so a driver's average neared 250 ms.
A drain gives a fifth after its first, which holds the average at 100 ms. So drivers kept to the router that was leaving.

**Fix.** A cut gives its delay once and then a fifth, as a drain does, which holds the average at 50 ms. A connection's first `hello` gets only the fifth, since a new driver counts that in full.
So a driver that reconnects during a cut may take one more heartbeat to prefer another router. Meanwhile it is refused, and repeats its commands elsewhere.
The smaller margin also widens [an open bug](bug-cut_off_router_draws_its_clients_back_and_fails_their_writes.md), from thresholds or distances of about 250 ms to those of about 50 ms.

**Tests.** [The script](../../../tests/bugs/operations/rolling_restart_soon_after_a_routers_cut_fails_writes.py), and `test_a_long_cut_leaves_a_router_seeming_faster_than_one_that_drains` in `tests/test_drivers_writes.py`.
