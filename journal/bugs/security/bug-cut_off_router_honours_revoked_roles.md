# A router that was cut off from the catalog honoured revoked roles for ever

*2027-01-05 · security · fixed*

**How it showed.** By reading. The documents said that such a router goes on by what it last knew, and gave no end to that. Whoever can
block one router's links to the catalog's three nodes, and no others, could keep a dropped user's connections working there.

**Cause.** The router could not tell that from a catalog that is down, during which it must serve.

**Fix.** Each ping says whether its router reaches the catalog, and a node tells those that do not if another does. A router adds up the
time for which it hears that (`router/src/access/stale.rs`). Past `stale_roles_s` (15 minutes), it refuses whatever needs a login with
error 6, which names the setting. Commits, aborts and `__operator` are exempt. The console, which shows only the cluster's state, has no such limit.

A plain limit on the time without the catalog came first. An independent check rejected it: a long outage of the catalog then stopped
every application, and the catalog is promised to be off the data path.

**Test.** `test_a_router_that_alone_is_cut_off_from_the_catalog_stops_honouring_roles` in `tests/test_grey_failures.py`,
`test_a_long_outage_of_the_catalog_refuses_no_user` in `tests/test_limits.py`, and `only_time_in_which_the_catalog_serves_others_counts` (router).

**Cost.** A router that alone is cut off for 15 minutes gives its clients errors, and drivers do not leave it by themselves.
**Format:** `Ping` has the field `reaches_catalog`, and `NodeMessage::CatalogServes` is new.

**Independent check.** Read only, for a refusal during the catalog's own outage, and for a limit that is never lifted. Neither was found.

But a catalog that answered a router's pings and failed its reads was not noticed. Now a router says that it reaches the catalog only if it has read users there in the last two seconds,
so one with `auth` reads four times a second even if it knows nobody. `a_router_whose_reads_of_the_catalog_fail_says_that_it_is_cut_off` (router) failed without that.

A second check set `stale_roles_s` to 3, killed or froze the catalog's primary six times, and then froze all three members for 10 s. None of 2,958 logins and writes, through both routers, was refused.
