# A vouched recipient lacks what a removed group sent it

*2027-01-10 · lost-groups · fixed*

**Found by** the making of kept ranges, 2027-01-09, which left it open.

**How it showed.** g0 was drained into g1 while a member of g1 was down. After a vouching for that member, all 100 documents were gone.

**Cause.** A drain had to end, so a donor that closed let go of what it had kept.

**Fix.** [No range enters such a group, and a drain goes round it](../../decisions/ranges-arrive-on-every-disk.md).

**Tests.** The script, `a_drain_goes_round_a_group_that_has_a_member_down`, and `a_range_is_refused_though_some_of_it_moved_back_or_its_donor_has_gone`.
