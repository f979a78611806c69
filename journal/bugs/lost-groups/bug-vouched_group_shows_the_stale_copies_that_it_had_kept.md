# A vouched group showed the stale copies that it had kept

*2027-01-09 · lost-groups · fixed*

Found by an independent check of kept ranges, 2027-01-09. A regression of 46fc2d58, never released. Fixed.

**How it showed.** A group kept a range that it had given away. The range came back while one of its members was down, and that member
was vouched for. Documents that had been deleted in a healthy group were back, and an index built meanwhile missed the whole range.

**Cause.** A move brings keys back only once their orphans are gone. A definition installed after a vouching skipped that rule, so the
orphans became the group's own, without the entries that builds had passed over. A sweep that was merely unfinished had the same flaw.

**Fix.** In a group that has been vouched for, an install that gives it keys of one of its sweeps releases that range, and waits for the sweep
(`KeptRanges::await_forgotten_returns`). Clearing them in the refill alone would have left them wherever nobody refills.

**Cost.** The group serves only after that sweep. If the last donor kept nothing, the range is empty and reported, as before kept ranges.
A sweep that has stopped at a document that it cannot delete is not waited for, so what it has left is still shown.

**Test.** `a_group_that_forgot_the_ranges_return_shows_none_of_what_it_had_kept` in `crates/router/tests/router/kept_ranges.rs`, and the script.
It replaces `a_donor_that_forgot_the_ranges_return_counts_it_as_its_own`, which asserted the bug.

**Superseded on 2027-01-10.** [Donors keep no ranges any more](../../decisions/ranges-arrive-on-every-disk.md), and such a move is refused. `a_group_that_forgot_a_ranges_return_shows_none_of_its_orphans` now has the story.
