# An election in the catalog stalled healthy groups

*2027-01-05 · replication · fixed*

**How it showed.** While the catalog elected, a router could not use a collection that had changed since it last did, or that it had never
used. The same went for every router if the election fell between a move's handover and the catalog's record of it.

**Cause.** A group only said that a route was stale, and the later one could come from the catalog alone.

**Fix.** Each `Install` carries a copy of the catalog's entry, which the group keeps in a row. While the catalog is silent, a router asks the groups
for their copies (`router/src/routing/copies.rs`). A copy is only ever an entry that some router might have cached, and is checked in the same way,
so it gives no stale answer. A move's router gives both groups the donor's choice before it goes to the catalog. That choice is final, and its copy
claims no new revision. If that router has died, any other works the same copy out from the donor's word.

**Tests.** In `crates/router/tests/router/copies.rs`: `a_stale_route_is_replaced_without_the_catalog_even_by_a_groups_next_primary`, `a_move_holds_nothing_up_wherever_it_loses_the_catalog`,
`nor_if_its_router_dies_at_the_same_moment` and `a_name_leads_to_its_latest_collection_without_the_catalog` fail without the fix. `a_move_holds_no_other_group_up_wherever_it_loses_its_donor` shows that a donor's election holds up no
other group at any step of a move, which was so already.

**Cost.** A new row, `j`, a new field in `Install`, and a new request, `FetchCopy`, which change the format. An `Install` is about twice as large, and a
router waits 50 ms for the catalog before it asks every group. Not measured.

**What still waits.** A name that no group has a live collection for: that it is missing is a fact that the catalog alone owns, and a group that has
not yet been sent a new collection cannot tell it from a missing one. A rename that loses the catalog half way, since only the catalog can decide it. And the
recipient of a move whose router and donor both fail between the handover and the catalog's record of it: the decision is in the donor's log. That was
[narrowed later](../sharding/bug-recipient_waits_for_its_donor.md).

**Independent check.** Read for a copy that outlives a drop, a rename or a move, a choice that the catalog later contradicts, a backup's time, and abridged
entries. A copy is as safe as a cached route. That was not safe enough after [a lost group was replaced](../sharding/bug-successor_serves_a_stale_route.md), which is mended.
A stale route to a group that had been removed still waited for the catalog. It now asks the other groups too: `a_route_to_a_removed_group_is_replaced_without_the_catalog`.
So did the first use of a collection that `create` had made. Its group is now told at once: `a_collection_that_has_only_been_created_is_used_without_the_catalog`.
