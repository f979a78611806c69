# The end of a reservation makes a lost write look new

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of statuses, 2027-01-09.

**How it showed.** A minute after a cluster's only group was lost, an acknowledged write's status was `aborted`.

**Cause.** Routers ended an idle session's reservations by claiming their last numbers. The empty claim replicas took two such claims in a row for new work.

**Fix.** [Routers reserve nothing](../../decisions/every-write-claims.md), so only a client's command makes a claim.

**Test.** `an_idle_sessions_last_write_is_not_called_aborted_after_the_only_group_is_lost`, in `crates/router/tests/router/reservations.rs`.
