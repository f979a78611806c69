# A rolling restart soon after a router's pause failed commands

*2027-01-10 · operations · fixed*

**Found by** the independent check of drivers, 2027-01-10.

**How it showed.** One router had been paused, and the other was then restarted. `$merge` failed with error 91, and Node's `withTransaction` gave up.

**Cause.** The driver remembered the paused router as slower than the one that was leaving, so it stayed to the end. Only writes were then refused in a way that drivers repeat, and the refusal cleared the pool.

**Fix.** Every command that a stopping router refuses unrun is labelled so that its driver sends it to another, and [the pool is kept](../../decisions/leaving-drivers-their-pools.md). So steering only saves time.

**What is left.** Drivers from before 2026 do not know those labels, and [a `bulkWrite` without a number](../retries/bug-pymongo_reports_a_refusal_for_a_bulk_write_that_its_retry_applied.md) does not get them.

**Tests.** [The script](../../../tests/bugs/operations/rolling_restart_soon_after_a_routers_pause_fails_commands.py), and `a_router_that_is_stopping_leaves_a_driver_its_pool_and_serves_those_who_wait_for_it` (wire).
