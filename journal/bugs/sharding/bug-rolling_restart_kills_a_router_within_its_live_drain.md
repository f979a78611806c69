# A rolling restart ignored a live `drain_s`

*2027-01-09 · sharding · fixed*

**Found by** the independent check of the core at 0.3.0, 2027-01-09.

**How it showed.** After `cluster settings drain_s=120`, `cluster restart` killed a draining router after 35 s.

**Cause.** The launcher went by the value in `cluster.toml`.

**Fix.** It asks the router, whose `/status` now has the value in force. A router of 0.3.0 is asked by `listSettings`, which needs the catalog.

**Test.** `test_an_open_cursor_gets_the_whole_of_a_drain_that_was_set_live` in `tests/test_restarting.py`, and [the script](../../../tests/bugs/sharding/rolling_restart_kills_a_router_within_its_live_drain.py).
