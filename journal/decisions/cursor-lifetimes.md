# What keeps a cursor alive, and what ends it

*2027-01-08 · routers · current*

**The problem.** `refreshSessions` did nothing, so a `noCursorTimeout` cursor died under a long export that followed MongoDB's
manual. `maxTimeMS` bound only the first batch. And `loadBalanced=true` could not connect.

**Refreshing.** The obvious fix touches the cursors of the router that answers. That passes a test with one router and fails in
use, because a driver sends each refresh to any router. With ten routers and a refresh every five minutes, half an hour passes
without one reaching the cursor 53% of the time (0.9 to the sixth).

| Option | Verdict |
|---|---|
| Only the router that answers | Above. |
| Store every refreshed session in the catalog, as MongoDB's `system.sessions` does | Any user could fill the catalog, 10,000 sessions a command. |
| The router that has the cursor lists its sessions there, and a refresh marks only what is listed | Chosen (`read/keepalive.rs`). The limit on cursors bounds it, and a router without such cursors writes nothing. |

The list is exchanged once a minute, so a refresh can be heard a minute late, or missed in a cursor's first minute. Cursors
get two minutes more to cover both.

At first a refresh waited for the catalog, and failed after 30 s without one, against promise 5. It now answers in a quarter of a second, and
its router passes it on later; only beyond 100,000 such sessions does it wait. That alone would not do for a long outage, in which the cursor's
router hears nothing, so a look that fails counts as a use. What is held back is lost if its router dies.

**Time.** A cursor keeps what is left of its command's limit, and each batch spends from it, as in MongoDB 8.3, where a pause between
batches was seen to be free. A router's clock stands still within a turn, so a limited cursor yields once after each batch.
Otherwise a pipeline whose batches never wait would run for ever.

**Overload.** A `getMore` that fails has lost some of its results, so its cursor closes. It was still labelled `RetryableError`, and the retry
met `CursorNotFound`. Keeping the cursor would need every stage to be able to resume after an error, so the label goes.

**Load balancers.** MongoDB takes balanced connections on a port of their own, with the PROXY protocol. Here the handshake's word is
enough, since all that it changes is that the connection's own cursors and transaction end with it (`wire/src/pinned.rs`).

Tests: `crates/router/tests/router/cursors.rs`, `tests/test_driver_modes.py`.
