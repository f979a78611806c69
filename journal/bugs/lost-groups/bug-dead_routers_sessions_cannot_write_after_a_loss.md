# A dead router's sessions cannot write after a loss

*2027-01-09 · lost-groups · fixed*

**Found by** [the independent check of the commit path](../../reviews/check-of-the-commit-path.md).

**How it showed.** After a router was killed and a group lost, up to 1,024 new writes of each of that router's sessions failed with `OutcomeUnknown`, in any group.

**Cause.** Only the router knew how much of its reservations it had used, so all of each counted as from before the loss.

**Fix.** [Every write claims its number](../../decisions/every-write-claims.md), so the claim replicas know the last one exactly.

**Test.** `a_write_never_runs_again_and_its_session_goes_on_whatever_became_of_its_router`, in `crates/router/tests/router/reservations.rs`.
