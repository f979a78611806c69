# A restart refused a cut-off router that served nobody

*2027-01-09 · operations · fixed*

**Found by** the independent check of the second fixes, 2027-01-09.

**How it showed.** With both routers cut off, neither could be restarted.

**Cause.** [Each was kept for the clients](bug-restart_stops_the_only_router_that_serves.md), since the other was no spare.

**Fix.** One that is itself cut off may always be stopped.

**Test.** The script, which the drill runs.
