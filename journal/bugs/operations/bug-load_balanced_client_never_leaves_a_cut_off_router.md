# A load-balanced client never left a cut-off router

*2027-01-09 · operations · fixed*

**Found by** an independent check of clients, 2027-01-09.

**How it showed.** With `loadBalanced=true`, every request failed with `HostUnreachable` for as long as the cut lasted, though the balancer had taken the router out.

**Cause.** A cut-off router sent clients away only by failing a monitor's `hello`. Such a driver has no monitor, and drops its connections only after a network error, or error 91 or 11600.

**Fix.** On such a connection a cut-off router answers `ShutdownInProgress`, with the labels that it gave before. It refuses new commands unrun, since a write that is not retryable reports an outage inside `ok: 1`, which no driver acts on.
A read has its connection closed instead: Node's driver pins a `find` to its connection, and unpins it for the retry only after a network error.

**Rejected.** Closing every connection: Node's driver would repeat only the first of the writes that were waiting. That still holds for transactions' first statements, which a cut-off router must hang up on,
since it cannot claim their numbers.

**Test.** `a_router_that_is_cut_off_rids_itself_of_load_balanced_clients` (wire), and [the script](../../../tests/bugs/operations/load_balanced_client_never_leaves_a_cut_off_router.py).
