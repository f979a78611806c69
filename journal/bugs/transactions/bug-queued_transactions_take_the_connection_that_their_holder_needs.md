# Queued transactions took the connection that their holder needed

*2027-01-10 · transactions · fixed*

**How it showed.** An independent check ran 300 transactions on one document, with a driver's default pool. 15 committed in 20 s, and the client's unrelated reads waited too.

**Cause.** A waiter kept its connection for up to 2 s, and the holder had given its own back after its statement. Plain writes did the same until the transaction expired.

**Fix.** A router finds out when a pool is exhausted, and [sends its youngest waiters back](../../decisions/full-pools.md), with a pause.

**Tests.** `tests/test_full_pools.py`, `crates/wire/src/pools/tests.rs` and `crates/router/tests/router/lock_waits.rs`.

**Cost.** A holder that is slow can cost a rival one rerun. A driver that does not announce `backpressure` takes longer over a crowd.
