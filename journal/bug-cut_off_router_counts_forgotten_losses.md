# A router that has not heard of a vouching counts forgotten losses

**How it shows.** As in [the bug before it](bug-forgotten-losses-hide-the-next.md), a vouching makes the catalog forget losses, another loss follows, and a retry under a reused name applies twice. But the router has not heard of the vouching.

- **It is cut off from the catalog**, and takes the route from a group's copy. In [the script](../tests/bugs/cut_off_router_counts_forgotten_losses.py), about half of 40 writes applied twice.
- **It has been paused throughout**, and is given the route before the news of the catalog's term, while its listing of the groups is late too. That needs a relay that loses the news, and has been staged only on the router's test cluster:
  `so_does_one_that_is_given_a_route_before_the_news_of_the_vouching`, in `router/losses.rs`.

**Cause.** An entry's count of losses does not say which era it is from. The router compares it with its own, from the era before.

**Fix.** Counts are no longer compared. Before a retryable write by a route that counts any loss, a router must have made a whole listing of the groups since it got that route (`hear_of_losses`, in `router/src/routing/foundings.rs`).
That listing is from the route's era or a later one, so no term is needed. The router's regular listing counts. This replaces two fixes that went by terms: a count for each era, and taking a copy's term as news of a vouching.

**Tests.** The one above, `a_router_that_is_cut_off_from_the_catalog_lets_nothing_run_again` and the script each fail if counts are compared. `a_route_that_counts_a_loss_needs_no_catalog_once_the_groups_have_been_listed` bounds the cost.

**Cost.** None in a cluster that has accepted no loss. In any other, it falls on a collection that has since been made, renamed or moved. For up to a second after a router gets a new route for it, each retryable write lists the groups.
If the route came from a group's copy while the catalog is down, such writes wait for the catalog. Not measured. No format changes.

## Independent check

The present fix has had none yet.

**Of the earlier fix, which took a copy's term as news, by reading: sound while the clocks keep vouchings in order.** Every term in a copy was heard from a primary of this catalog: a catalog that is formed again is foreign to the old groups,
and a group's old disk has only lower terms. The router's term never falls, so it empties its cache, and repeats a listing, once for each era. In a cluster that was never vouched for, it only hears of an election sooner.

**One thing is worse.** If a second vouching, on older disks, has a clock behind the first, copies carry a term above the catalog's. A router that started later then adopts it, and does not notice a third vouching below it.
Before, only routers that had heard that term themselves were blind, and a restart cured them. This was not staged.
