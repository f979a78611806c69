# A batch that a switch cut in two was refused as a whole

*2027-01-10 · standby · fixed*

**Found by.** The independent checks of the standby, 2027-01-10.

**How it showed.** Thousands of increments had been made, and the error had no counts and said to write to the other cluster.

**Cause.** A stopped group failed the whole request, and the router then discarded the outcomes that it had.

**Fix.** A stopped group refuses each statement that has no receipt, so the batch has its counts and write errors. A command of which nothing was made still fails as a whole.

**Test.** `a_batch_that_the_stop_cuts_in_two_says_which_writes_were_made` in `crates/router/tests/router/modes.rs`, and [the script](../../../tests/bugs/standby/batch_half_applied_at_a_switch_is_refused_as_a_whole.py).
