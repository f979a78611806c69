# A web page could vouch for a node

*2027-01-05 · security · fixed*

**How it showed.** By reading, and then in a test: a node without logins acted on `POST /vouch` with any `Host`. A page that points its own
name at loopback counts as the same origin, so it may send the cluster's header. No browser was used.

**Cause.** Only the console looked at `Host`.

**Fix.** A node on loopback without TLS refuses `/status` and `/vouch` under any name but `localhost`. Elsewhere names are ordinary, so every
node also refuses anything but `GET` if it has an `Origin`, which browsers always send. Probes and `/metrics` answer as before.

**Test.** `test_vouching_needs_consent_and_frees_a_rebooted_node` in `tests/test_operations.py`.

**Cost.** Those two pages cannot be reached by a machine's own name if that leads to loopback.

## Independent check

The test fails at 8d0580a. By reading, a node that listens beyond loopback, as in a pod or behind a load balancer, answers any name, and probes and
`/metrics` do everywhere. So a page that rebinds its name can still read the metrics of a cluster without TLS, and a router's three figures in `/status`.
