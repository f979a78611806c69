# The second router of a rolling restart fails Node's driver if it polls

*2027-01-09 · operations · fixed*

**Found by** an independent check of clients, 2027-01-09. Release 0.3.0 has it too.

**How it shows.** With `serverMonitoringMode=poll`, the driver goes on choosing the second router until that closes. Commands that it does not retry then fail with 91.

**Cause.** It averages each router's last ten timings, and forgets them only when a poll fails. The first router was back before the next poll, so its slow timing stays, and the second's only makes the two equal.

**No safe fix was found.** These were weighed, and none was built.

- *A longer delay.* Both routers give the same one, and a router does not know what the driver remembers of another.
- *Failing the leaving router's poll.* That clears the driver's pool under running requests, and ends its transactions and cursors there.
- *Failing a new router's first handshakes.* Without logins, a monitor's cannot be told from a pool's.
- *Keeping each router down for over one heartbeat.* A poll then fails, which by the cause should be enough. It leaves the cluster a router short for that long, and only `cluster restart` could see to it. This is the one to try first.

**The fix** came later, and has [its own page](../../decisions/drivers-through-cuts-and-restarts.md).

**Tests.** The script, and `frontend.rs` (wire).
