# A cut failed Node's transactions that waited for a connection

*2027-01-10 · transactions · fixed*

**Found by** [an independent check](../../reviews/routers-after-format-32.md), 2027-01-10.

**Cause.** A router that is cut off fails its monitors' `hello`. Node's driver then clears its pool, and fails all who are queued for it with `MongoPoolClearedError`, which `withTransaction` does not run again.

| Option | Verdict |
|---|---|
| Answer `hello` with an `ok` of NaN, which should make the router unknown without an error | Built, in the commit "wire: try an ok of NaN". We had guessed how the driver reads `ok`, and it takes NaN for 0. 6 of 40 workers still gave up. |
| Answer as something other than a router | The driver would forget the address for good. |
| Fail statements with 11602, which makes the driver leave the router and keep its pool. Hold `hello` for 1.5 s | 1, 3 and 3 of 40 gave up. A cut-off router takes 0.4 s to refuse a statement, so the queue had not drained. |
| **The same, and hold `hello` for as long as statements are being refused** | Chosen. None gave up in six runs. Nor did any with a pause of 12 s, with a polling monitor, or with 300 workers on 20 connections: one run each. |

The hold is 15 s at most, so a queue that is over 35 times its pool can still fail. Only errors that have a transaction's label get the new code, and only for that driver.

**Cost.** A Node program that runs no transaction leaves a cut-off router a second later, or up to 15 s later while another's queue drains there. Its retryable commands go elsewhere meanwhile, after failing once.

**What is left.** The driver also clears its pool when a connection breaks, or a handshake fails.

**Tests.** [The script](../../../tests/bugs/transactions/cut_off_router_fails_nodes_transactions_that_wait_for_a_connection.py), and `test_a_cut_off_router_turns_nodes_transactions_away_with_a_code_that_keeps_its_pool` in `tests/test_grey_failures.py`.
