# A router that has not heard of a vouching counts forgotten losses

*2027-01-05 · lost-groups · fixed*

**How it showed.** As in [the bug before it](bug-forgotten-losses-hide-the-next.md), a vouching makes the catalog forget losses, another loss follows, and a retry under a reused name applies twice. But the router has not heard of the vouching.

- **It is cut off from the catalog**, and takes the route from a group's copy. In [the script](../../../tests/bugs/lost-groups/cut_off_router_counts_forgotten_losses.py), about half of 40 writes applied twice.
- **It has been paused throughout**, and is given the route before the news of the catalog's term, while its listing of the groups is late too. That needs a relay that loses the news, and has been staged only on the router's test cluster:
  `so_does_one_that_is_given_a_route_before_the_news_of_the_vouching`, in `router/losses.rs`.

**Cause.** An entry's count of losses does not say which era it is from. The router compares it with its own, from the era before.

**Fix.** Counts are no longer compared. Before a retryable write by a route that counts any loss, a router must have made a whole listing of the groups since it got that route (`hear_of_losses`, in `router/src/routing/foundings.rs`).
That listing is from the route's era or a later one, so no term is needed. The router's regular listing counts. This replaces two fixes that went by terms: a count for each era, and taking a copy's term as news of a vouching.

**Tests.** The one above, `a_router_that_is_cut_off_from_the_catalog_lets_nothing_run_again` and the script each fail if counts are compared. `a_route_that_counts_a_loss_needs_no_catalog_once_the_groups_have_been_listed` bounds the cost.

**Cost.** None in a cluster that has accepted no loss. In any other, it falls on a collection that has since been made, renamed or moved. Once a router has a new route for it, each retryable write lists the groups until one listing has ended.
If the catalog is out of reach by then, those writes wait for it: the route came from a group's copy, or in the second before the outage. That stays so however old the loss is, and [promise 5](../../../docs/reference/guarantees.md#5-an-election-takes-under-10-seconds-and-other-groups-keep-serving) says so. Not measured. No format changes.

## Independent check

**It held.** With counts compared again, four tests in `router/losses.rs` apply a write twice. If every such write lists the groups, the test of the cost fails.

**Safety, by reading.** A route counts only losses that the catalog had listed before the route was made, so a listing that begins later shows them, unless a vouching has forgotten them. Then no listing would.
A route that is not the cached one always leads to a listing. One that counts no loss never does, as before, so a cluster that has lost no group is unchanged.

**Cost.** `one_from_a_groups_copy_holds_up_only_retryable_writes_and_only_until_the_catalog_is_back` was added. It shows the new wait, which comparing counts did not have, and that there is none without a loss.
By reading, no router lists for good. A write's own listing counts, so the regular one is not needed. Reading the same entry again keeps the cached route, and even the largest is cached. One that is let go costs a listing each time it is fetched again.

**Not tested:** that the listing must *begin* after the route arrives. The code is right, but the tests of losses also pass if one that only ends after it counts.

**The earlier fix, which took a copy's term as news,** was sound only while clocks kept vouchings in order. That doubt has gone with it.
