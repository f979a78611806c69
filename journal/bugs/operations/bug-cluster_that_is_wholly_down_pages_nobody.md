# A cluster that was wholly down paged nobody

*2027-01-10 · operations · fixed*

**Found by** the independent check of operating, 2027-01-10.

**How it showed.** Only `WaybillProcessDown` fired, which is a ticket.

**Cause.** Every paging rule read a metric that a living process serves.

**Fix.** `WaybillNoRouterAnswers` pages when a cluster has no router. While one lives, it pages for any group that is wholly down.

**Test.** `test_a_cluster_with_no_living_router_pages` in `tests/test_watching.py`, and [the script](../../../tests/bugs/operations/cluster_that_is_wholly_down_pages_nobody.py).
