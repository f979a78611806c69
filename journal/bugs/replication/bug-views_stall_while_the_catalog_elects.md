# No view could be read while the catalog elected

*2027-01-05 · replication · fixed*

**How it showed.** A read of a view waited for the catalog's election, even on a router that had just read it.

**Cause.** Only the catalog could say that a view had not changed, so no router cached one.

**Fix.** Each definition of a view has a *sponsor*: one data group, and a token that the group must drop before the view can be changed or dropped
(`router/src/ddl/views.rs`). A read still asks the catalog. While that is silent, the router uses its cached definition, or the copy that the sponsor keeps, if the sponsor, having made sure
of its lead, still has the token. That counts as a read at the snapshot's time, so any change is dated later. No one election holds the read up.

**Tests.** In `crates/router/tests/router/copies.rs`: `a_view_is_read_without_the_catalog_in_any_kind_of_session`, `a_cached_view_is_never_older_than_one_that_has_been_seen`,
`a_cached_route_does_not_hide_that_a_views_source_has_become_a_view`, `a_view_whose_change_was_cut_short_gets_another_sponsor` and
`a_router_learns_a_view_without_the_catalog_even_after_its_sponsor_has_left`. Three fail without the fix. The others guard against a stale answer, and
fail if the token is not dropped, or a view is not resolved again.

**Cost.** A new field in the catalog's entry. To change or drop a view now waits for its sponsor's election: if one of the two could change
it alone, the other could not answer for it. Every router asks each view's sponsor once in half an hour. Not measured.

**What still waits.** A snapshot from before the view's last change: only the catalog has that definition. And a view whose change lost its router
half way, if the catalog elects before the view has been given a new token, which [now takes 30 s](../catalog/bug-view_left_without_its_sponsor.md).

**Independent check.** A sponsor that is removed answers safely. One that was lost and formed again [confirmed a stale definition](../sharding/bug-successor_serves_a_stale_route.md), which is
mended. On real processes, none of 6,580 reads of a view that changed 149 times was stale. 1,169 of them were made while the catalog had no primary.
