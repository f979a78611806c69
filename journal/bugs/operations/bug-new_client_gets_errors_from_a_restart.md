# A new client got errors from a restart

*2027-01-05 · operations · fixed*

**How it showed.** Applications that started while a router was draining kept using it, and their `updateMany` failed when it closed.

**Cause.** A router steers drivers away by answering `hello` slowly, but spared the first on each connection. That is a new driver's only
timing for ten seconds.

**Fix.** The first is slow too, by 250 ms. Drivers take their first timing in full, so that is ample.

**Test.** `a_router_that_is_leaving_seems_slow_to_a_new_driver_too` (wire).

**Cost.** A connection to a draining router takes 250 ms longer to open, also for a transaction that is pinned there.

## Independent check

The script passes, and so does `tests/test_restarting.py`. A slow first `hello` does not count as work, so it does not prolong a drain, and HTTP probes are untouched.
A later check saw the test fail without the fix.
