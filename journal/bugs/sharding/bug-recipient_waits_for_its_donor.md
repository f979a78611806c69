# A move's recipient waited for its donor

*2027-01-05 · sharding · fixed*

**How it showed.** A move's router told the recipient of the handover, and died before it had told the catalog. The donor lost its primary. Requests for any of that collection's ranges in the recipient then waited.

**Cause.** The recipient called their route stale, and the router asked the donor for its choice, although the recipient had a copy. Copies were used only while the *catalog* was silent.

**Fix.** They are used while the donor is silent too (`route_from_catalog`). A copy is checked as any cached route is.

**Tests.** `nor_if_it_loses_its_router_along_with_its_donor`, in `router/copies.rs`, fails without the fix. The next one writes to the range that moved.

**Cost.** None otherwise. If the recipient was not told either, [the range itself must wait](../../reviews/waits-that-remain.md#the-end-of-a-move).

**Independent check.** By reading; nothing was found. The donor is still asked, and wins if it answers first. A copy stands in only while it is silent, and the group that is then asked checks the route's version, so a stale copy costs a round and no answer.
