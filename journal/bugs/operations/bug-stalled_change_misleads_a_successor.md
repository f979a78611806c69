# A stalled change gave a lost group's successor a stale definition

*2027-01-05 · operations · fixed*

**How it showed.** A move stalled after its handover. The collection moved back, and the group that had held it in between was lost, formed again and accepted.
The move then told that group that it owned the collection. An insert by a route of that time was acknowledged there, and lost.

**Cause.** A router [checked its route with the catalog](../sharding/bug-successor_serves_a_stale_route.md) only if the successor lacked the definition.

**Fix.** Before a router first reads or writes a collection from before the loss in a successor, it has the catalog confirm its route, whatever that group holds
(`router/src/routing/foundings.rs`). That version and later ones then need no check, since the successor hears of every change from then on. If the router learns of the successor while
a read is out, it checks afterwards, and an answer by a stale route becomes `HostUnreachable`.

**Test.** `a_stale_definition_that_a_stalled_move_gives_a_successor_misleads_no_router`, in `crates/router/tests/router/foundings.rs`. It fails without the fix. The check afterwards has no test.

**Cost.** One read of the catalog for each router and each such collection, which waits for the catalog's election, and a few bytes of the router's memory. In a cluster that has
lost no group, two loads of a counter for each request. Not measured.

**Independent check.** A write that had waited for the lost group was checked only after the successor had applied it. So it could be applied and then fail, if the catalog
did not answer, or be applied by a stale route. Now it is checked first, and sent again. The test is `a_write_that_waited_for_a_lost_group_goes_to_its_successor_only_once_its_route_is_confirmed`, which failed before.
