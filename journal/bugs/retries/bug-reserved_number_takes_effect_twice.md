# A reserved number takes effect twice

*2027-01-09 · retries · fixed*

**Found by** the independent check of statuses, 2027-01-09.

**How it showed.** A session made four retryable writes through one router. It then used its next number both for a transaction through another router, and for a write to another group. Both took effect, in either order, with no fault.

**Cause.** The write went under its router's reservation, and made no claim. The claim replicas granted the transaction a number inside that reservation.

**Fix.** [Every write claims its number](../../decisions/every-write-claims.md), which costs it a round of replication.

**Tests.** `a_busy_sessions_write_is_refused_a_number_that_a_transaction_has_used` and `a_transaction_is_refused_the_number_of_a_busy_sessions_write`, in `crates/router/tests/router/reservations.rs`.
