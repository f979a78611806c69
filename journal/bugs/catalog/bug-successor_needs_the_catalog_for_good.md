# A group that was formed again needed the catalog for good

*2027-01-09 · catalog · fixed*

**Found by** [the review of the waits that remain](../../reviews/waits-that-remain.md#after-lost-disks), 2027-01-05. However long after a loss, a router's first use of an older collection in that group waited for the catalog's election.

**Cause.** A successor cannot tell that a route is stale, so the catalog must have confirmed the route, or an earlier one, since the loss. Each router asked for that only when a request needed it.

**Fix.** Once the successor has joined, each router confirms all the older collections in one walk of the catalog (`confirm_routes_ahead` in `router/src/routing/group_incarnations.rs`). It comes back for any that was in the middle of a change.
The rule is the same, and only the time of asking is earlier. A route that is older than the confirmed one can also be shown stale by a group's copy, and then needs no catalog either.
The review's idea, to tell the successor all that the catalog knows, would have needed a fence against stalled changes, and was not built.

**Cost.** In a cluster that has had a loss, each router reads the older collections' entries once as it starts, and keeps two numbers for each. Until then, a second or two, it needs the catalog as before.

**Tests.** `long_after_a_loss_a_routers_first_write_to_the_successor_needs_no_catalog`, which was expected to fail, and `without_the_catalog_a_successor_serves_a_new_router_and_misleads_no_stale_one`, in `crates/router/tests/router/losses.rs`.
