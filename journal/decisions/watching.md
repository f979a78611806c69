# Watching a cluster

*2027-01-04 · operations · current*

**Problem.** `cluster status` read pid files and dialled each node's HTTP port, which works on one machine only. Nobody
could see latency, or which document a queue had formed behind.

**How a router learns of the members.** It could scrape their HTTP ports, but the catalog does not list those, they
would need a second set of certificates, and documents' keys would be served to whoever may read metrics. Or nodes could
push reports, which costs something while nobody is looking. We chose one more message on the links that a router
already has to every member. It needs no primary, the catalog's included. The report is BSON that routers pass on
unread, so a new field needs no new format. One command, `clusterStatus`, serves the command line, drivers and the console.

**The console runs ordinary commands**, as the user who logged in, so it has no rules of its own to get wrong. The login
is HTTP Basic: routers are stateless, and a cookie would need a key, an expiry and a way to revoke it. Checking a password
takes milliseconds, so a success is remembered for as long as the user's verifier stays the same. With logins, groups know
a session by a keyed hash of its ID. The first version would have looked a holder's hashed ID up as the caller's own, and
said `aborted` of a session that never existed; such IDs are now marked.

Keys are clients' data. The page has no framework and builds only text nodes, and its policy requires trusted types, so
the browser itself refuses `innerHTML`. Asking for a status aborts an open transaction, so that is a POST with a header
that another site cannot send, and clicking a holder only fills the box in.

**Timing commands.** The cores read no clock. A command notes the time of the turn in which it began, and the server reads
the clock once after each turn that finished any. Taking the end from the core's time instead would have been free, and
would have called a long sort instant. A command whose client hangs up is timed too: those are the slow ones. Each thread
has its own histograms. Hot documents are counted only when two requests collide.

**Cost.** Alternate runs on an 8-core virtual machine, flat out, in writes per CPU-second: 3,771, 4,495 and 5,037 before;
4,507, 4,694 and 4,646 after, while scraped and watched. [The rest](../measurements/earlier-builds.md#what-watching-it-costs) is as
level. That bounds the cost at a few percent, and does not show what it is.

**What looking found.** Prometheus's strict parser, which the tests use, refused our first histograms: the last bucket was
the greatest number and not `+Inf`. In the first screenshot at 60 groups, one slow second flattened the latency plot, and
long collection names hid the group of a hot document. The plot is now logarithmic, and the group comes first.

**Left out.** Latency is of single commands, as one router sees them; a whole transaction's includes its client's time, which
`waybill bench` measures. Elections and rollbacks are remembered in memory, so a member that restarts forgets its own.
