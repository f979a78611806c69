# A short outage ends a stream behind a load balancer

*2027-01-09 · queries · fixed*

**Found by** the independent check of clients, 2027-01-09. 0.3.0 does not have it.

**How it showed.** All nodes were paused for six seconds. The change stream of a driver that polls, or has `loadBalanced=true`, ended with an error. No event was lost: its last token resumes it.

**Cause.** Since 3bbd16e9 a cut-off router fails a stream, so that its driver goes elsewhere. A driver resumes once. These two do not know that the router is unwell, so they resumed on it at once, and failed.

**Fixed for drivers that poll,** if they resume on a connection that they have. A resumption on a cut-off router now waits up to 30 s for a group, as long as other drivers look for a router.

**Left for load balancers.** Such a driver resumes on a new connection, whose `hello` the cut-off router fails, so that the balancer picks another. A router cannot tell whether there is one.
Holding the `getMore` instead would bring back `cut_off_router_holds_a_stream_for_its_whole_wait`, and delay every real failover. That was not built.

**The fix** came later, and has [its own page](../../decisions/drivers-through-cuts-and-restarts.md).

**Tests.** The script, and `frontend.rs` (wire).
