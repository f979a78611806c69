# A short outage ends a polling driver's stream among four routers

*2027-01-09 · queries · fixed*

**Found by** the independent check of the fix to resumptions, 2027-01-09. 0.3.0 does not have it.

**How it showed.** With four routers, a pause of six seconds in all the nodes ended 22 of 80 polling streams. With two it ended none.

**Cause**, inferred and not traced. The driver resumes on a router to which it has no connection, and a cut-off router fails the new connection's `hello`. So [the wait for a resumption](bug-short_outage_ends_a_polling_drivers_stream.md) is never reached.

**Not attempted.** It needs what [Java's transactions](../operations/bug-cut_off_routers_handshake_fails_javas_transactions.md) need: a cut-off router that answers a pooled connection's handshake, and fails only a monitor's.

**The fix** came later, and has [its own page](../../decisions/drivers-through-cuts-and-restarts.md).

**Tests.** The script, and `frontend.rs` (wire).
