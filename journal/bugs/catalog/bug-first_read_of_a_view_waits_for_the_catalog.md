# A router's first read of a view waited for the catalog

*2027-01-05 · catalog · fixed*

**How it showed.** While the catalog elected, a router could not read a view that it had not read since its last change.

**Cause.** [A view's sponsor](../replication/bug-views_stall_while_the_catalog_elects.md) could confirm a cached definition, but had none to give.

**Fix.** Once a definition is stored, its sponsor is given the token as a collection that owns no key, and with it a copy of the entry. A router
fetches that as it does a route, and uses it only when the sponsor has confirmed the token. A token that has been dropped cannot be installed again.

**Test.** `a_router_learns_a_view_without_the_catalog_even_after_its_sponsor_has_left`, in `crates/router/tests/router/copies.rs`. It fails without the fix.

**Cost.** A new field in `EntryCopy`, which changes the format. One group keeps two rows for each view.

**What still waits.** A first read of a view whose router died between storing it and telling its sponsor, [now for 30 s at most](bug-view_left_without_its_sponsor.md).

**Independent check.** By reading: a token that arrives after its drop, or at a successor or an heir; a snapshot from before the copy was sent; and what a group's closing,
the balancer and the forgetting of ids make of a token. No stale definition was found. A second reading, of two changes at once, renewal and salvage too, found none either.
