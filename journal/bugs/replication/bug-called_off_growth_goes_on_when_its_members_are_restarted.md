# A growth that was called off went on when its members were restarted

*2027-01-09 · replication · fixed*

**Found by** the independent check of the core at 0.3.0, as a lead, and shown by the third check of the core, 2027-01-09.

**How it showed.** Members 4 and 5 were seated, and removed before they had passed the gate. Their supervisor started them again on the same directories, and the group grew after all.

**Cause.** A disk at the gate is not written to, so the next run found it empty, and applied.

**Fix.** A newcomer notes the version that seated it in an empty file, `added.N`. A later run takes any later membership that does not name it for its removal, and ignores that group's invitations.

**Rejected.** Noting the removal instead. That would miss a newcomer that is down when it is removed.

**What remains.** A node that was never seated, or never heard so, is still an applicant. A fifth then waits for a fourth.

**Test.** `a_newcomer_that_was_removed_at_the_gate_does_not_join_again`, and the script `called_off_growth_goes_on_when_its_members_are_restarted`.
