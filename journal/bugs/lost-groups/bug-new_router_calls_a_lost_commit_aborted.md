# A new router calls a lost commit aborted

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of statuses, 2027-01-09.

**How it showed.** After a group's loss, a router that had just started called an acknowledged commit `aborted`, and labelled its repeat `TransientTransactionError`.

**Cause.** It weighed the losses before it had listed the groups, and so knew of none. Any router could do so for a group that it had not yet heard of.

**Fix.** `prove_abort`, in `router/src/commit/status.rs`, lists the groups first, and weighs the losses again if the listing after its fence shows the loss of a group that it had not asked. That costs one more read of the catalog.

**Tests.** `a_router_that_has_just_started_does_not_call_a_lost_commit_aborted`, in `crates/router/tests/router/witnesses.rs`. The simulator's `losses` catches it without `Rule::JudgeAfterListing`.
