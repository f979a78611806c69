# A dead or slow newcomer kept a slow primary in the lead

*2027-01-09 · operations · fixed*

**Found by** reading, in the independent check of the core at 0.3.0, 2027-01-09. It was then shown on the replicas alone.

**How it showed.** While a fourth member had no vote and was dead, a primary behind a slow link did not hand over.

**Cause.** A primary blames itself only if every peer's echoes are late, and all who answer are prompt with each other. Both rules counted members without a vote.

**Fix.** Only voters are timed and asked. It has no cost: the others are in no majority, and cannot lead.

**Test.** `a_newcomer_that_is_dead_or_slow_keeps_no_slow_primary_in_the_lead`.
