# A history that was given up passes for having caught up

*2027-01-09 · replication · fixed*

**Found by** one failure of `test_writes_given_up_by_vouching_can_be_read_as_documents` on a busy machine, 2027-01-09.

**How it showed.** A member returned with writes that vouching had given up. It called itself a backup before it had set them aside, so `waybill given-up` found nothing.

**Cause.** It had caught up if it had applied as high an index as the primary named, and its own history was the longer. That became likelier when [every write began to log a claim](../../decisions/every-write-claims.md).

**Fix.** A member that has applied past the primary's last commit must also have reached that entry's term.

**Test.** `a_longer_history_that_was_given_up_does_not_pass_for_having_caught_up`, in `crates/replica/tests/group/given_up.rs`.
