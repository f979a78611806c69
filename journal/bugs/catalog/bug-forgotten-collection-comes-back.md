# A collection that the catalog had forgotten came back in its elections

*2027-01-05 · catalog · fixed*

**How it showed.** An independent check vouched for a catalog on old disks, which forgot a collection, and made another of that name. In the catalog's next election, a
router that knew of neither found the forgotten one. It had an insert acknowledged there, where no other router would look, and went on using it after the election.

**Cause.** Groups [keep a forgotten collection](../lost-groups/bug-vouched-catalog-reuses-collection-ids.md#independent-check) for good, and with it
[a copy of its route](../replication/bug-catalog_election_stalls_healthy_groups.md). They give that out while the catalog is silent, and never call it stale.

**Fix.** A copy says in which term the catalog was known to have its collection, and a router takes none from before the latest vouching (`router/src/routing/copies.rs`).
It also empties its own cache when it first hears from a primary of the new era. Then, once every group is well, it gives them new copies of all that the catalog still has.

**Tests.** In `crates/router/tests/router/foundings.rs`: `a_collection_that_a_vouched_catalog_has_forgotten_is_the_same_for_every_router_in_its_elections`,
`a_running_router_agrees_with_a_vouched_catalog` and `what_a_vouched_catalog_still_has_is_served_in_its_later_elections`. Each failed before its part of the fix.

**Cost.** A new field in a copy, which changes the format, and a counter in the catalog. After a vouching, each router loads its routes again, and each entry is read and sent to its groups,
by all the routers if they begin together. Until then a first use of a collection or a view waits for the catalog's election. Not measured.

**Limits.** A command or a transaction that is under way across the vouching keeps the route that it has.

## Independent check

The first fix took no copy at all, for good, once the catalog had been vouched for, even if nothing had been lost. So a first use of any collection waited out every later election.
And a router that had run before the vouching had writes acknowledged in the forgotten collection, until an operator restarted it. Both are mended above.

A second check, by reading only, found nothing. A renewal changes no definition that a group holds, and a copy of a version that the catalog has forgotten keeps its old term, so it is never taken.
