# A router that has not heard of a vouching counts forgotten losses

**How it shows.** As in [the bug before it](bug-forgotten-losses-hide-the-next.md), a vouching makes the catalog forget losses, another loss follows, and a retry under a reused name applies twice. But the router has not heard of the vouching.

- **It is cut off from the catalog**, and takes the route from a group's copy. In [the script](../tests/bugs/cut_off_router_counts_forgotten_losses.py), about half of 40 writes applied twice.
- **It has been paused throughout**, and is given the route before the news of the catalog's term, while its listing of the groups is late too. That needs a relay that loses the news, and has been staged only on the router's test cluster:
  `so_should_one_that_is_given_a_route_before_the_news_of_the_vouching`, in `router/losses.rs`, is expected to fail.

**Cause.** An entry's count of losses does not say which era it is from. The router compares it with its own, from the era before.

**Open.** A whole fix would store the era with the count, and take it from the catalog's own answer. That changes two formats, and was not built.
