# A paused router gave up on claim replicas that were well

*2027-01-10 · retries · fixed*

**Found by** reading what the `numbers` workload excused, 2027-01-10. It let a number take effect twice whenever its write had taken half a second, whatever the cause. One earlier run had three such writes, which nobody had explained.

**How it showed.** A router is paused as a retryable write's claims leave. It wakes, finds its half second gone, and sends the write under a transaction's number, though every claim replica would have refused it at once.

**Cause.** The wait was a deadline, which a router's own pause uses up.

**Fix.** It is now a sum of short waits, and none counts for more than was intended (`run_briefly` in `router/commit/claims/round.rs`). It costs nothing.
The workload excuses a write only half a second into a fault that can hide three claim replicas from its router.

**What failed.** The stricter workload did not show it in 80 s with one `late-router` fault, so whether it explains those three writes is not known.

**Test.** `a_retryable_write_does_not_count_its_routers_pause_against_its_claim_replicas`, in `crates/router/tests/router/reruns.rs`.
