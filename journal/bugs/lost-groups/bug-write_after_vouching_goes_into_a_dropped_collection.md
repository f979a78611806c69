# A write after a vouching went into a dropped collection

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09. A router with an old route had an insert acknowledged that no other router saw.

**Cause.** Only a group can call a route stale, and this one had forgotten the drop.

**Fix.** It is told of drops before it serves, by [the reconciliation](../../decisions/reconciling-after-a-vouching.md), which has the costs and what failed. If it has forgotten the collection altogether, the route is checked with the catalog before it is installed.

**Tests.** `tests/bugs/write_after_vouching_goes_into_a_dropped_collection.py`, and `a_stale_route_does_not_lead_into_a_collection_whose_drop_was_forgotten` in `crates/router/tests/router/vouching.rs`.
