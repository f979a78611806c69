# A router that has not heard of a vouching counts forgotten losses

**How it shows.** As in [the bug before it](bug-forgotten-losses-hide-the-next.md), a vouching makes the catalog forget losses, another loss follows, and a retry under a reused name applies twice. But the router has not heard of the vouching.

- **It is cut off from the catalog**, and takes the route from a group's copy. In [the script](../tests/bugs/cut_off_router_counts_forgotten_losses.py), about half of 40 writes applied twice.
- **It has been paused throughout**, and is given the route before the news of the catalog's term, while its listing of the groups is late too. That needs a relay that loses the news, and has been staged only on the router's test cluster:
  `so_should_one_that_is_given_a_route_before_the_news_of_the_vouching`, in `router/losses.rs`, is expected to fail.

**Cause.** An entry's count of losses does not say which era it is from. The router compares it with its own, from the era before.

**Fix, for the first.** A copy says in which term the catalog had it, and a router now takes that as news of a vouching (`route_from_groups`, in `router/src/routing/copies.rs`). It then lists the groups before such a write.

**Test.** `a_router_that_is_cut_off_from_the_catalog_hears_of_the_vouching_from_a_groups_copy`, in `router/losses.rs`, fails without the fix, as the script does.

**Cost.** Such a router empties its cache of routes, as the others have. Its retryable writes to a name that counts a loss wait for the catalog. No format changes.

**The second is open.** So, by reading, is the first if the copy names no term, because its sender had not cached the route. A whole fix would store the era with the count, and take it from the catalog's own answer. That changes two formats, and was not built.

## Independent check

**Of taking a copy's term as news, by reading: sound while the clocks keep vouchings in order.** Every term in a copy was heard from a primary of this catalog: a catalog that is formed again is foreign to the old groups,
and a group's old disk has only lower terms. The router's term never falls, so it empties its cache, and repeats a listing, once for each era. In a cluster that was never vouched for, it only hears of an election sooner.

**One thing is worse.** If a second vouching, on older disks, has a clock behind the first, copies carry a term above the catalog's. A router that started later then adopts it, and does not notice a third vouching below it.
Before, only routers that had heard that term themselves were blind, and a restart cured them. This was not staged.
