# A group that was once vouched for never spoke for a view again

*2027-01-09 · lost-groups · fixed*

**Found by** [the review of the waits that remain](../../reviews/waits-that-remain.md#after-lost-disks), 2027-01-05. A read of a view in such a group waited for the catalog, or for another view holder, for good.

**Cause.** An old disk may have forgotten that it dropped a view's token. Routers could not tell which tokens were drawn after the vouching, so they believed it of none.

**Fix.** A view's entry records, for each view holder that has been vouched for, a term that it had reached before it was listed. It cannot have dropped the token by then, so an answer from the same era has forgotten no drop.
After a further vouching it is disbelieved again, and the renewal, which runs every 30 s, draws a new token.

**Cost.** A catalog field, behind the gate `VIEW_HOLDER_ERAS`. Each view of that group gets a new token once after a vouching.

**Tests.** `a_group_that_was_vouched_for_speaks_for_a_view_that_is_changed_later`, which was expected to fail, and the one before it in `crates/router/tests/router/copies.rs`, which vouches twice.
