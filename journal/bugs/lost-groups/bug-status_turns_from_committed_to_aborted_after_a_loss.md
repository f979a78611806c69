# A status turns from committed to aborted after a loss

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of statuses, 2027-01-09.

**How it showed.** A new router rightly said `committed`. Once that group was lost, every router said `aborted`.

**Cause.** The router stored the ID's fence before it had asked the group that had committed it, and a fence was later taken for proof of an abort.

**Fix.** [Listing the groups first](bug-new_router_calls_a_lost_commit_aborted.md) is enough for the script, but not for a group that is added just before the fence. So proof is now a second bit,
stored only once the last group has refused. That costs one more write to the catalog. Earlier builds' fences have no such bit, so a loss can make their IDs `OutcomeUnknown`.

**Tests.** `a_commit_that_such_a_router_has_found_is_not_called_aborted_after_a_loss`, and `a_commit_in_a_group_that_was_added_during_its_status_is_never_called_aborted`,
which fails without `Rule::FenceIsNoProof`. Both are in `crates/router/tests/router/witnesses.rs`.
