# A resync waited for ever on a donor whose disk hung

*2027-01-09 · replication · fixed*

**Found by** the independent check of members, 2027-01-09.

**How it showed.** A member that needed a resync asked the other backup, whose disk was frozen. It never turned to the primary, so the group took no writes.

**Cause.** The donor's thread went on answering `PreparingCheckpoint`, and each answer counted as a sign of life.

**Fix.** That answer no longer counts, so donors are tried in turn, five seconds each. A slow one keeps its checkpoint for twenty, which outlasts a round even among five.

**Cost.** If a checkpoint takes over five seconds, a second member makes one too, and that may be the primary.

**Test.** `a_donor_that_never_has_its_checkpoint_ready_is_passed_over_for_one_that_is_slow`.
