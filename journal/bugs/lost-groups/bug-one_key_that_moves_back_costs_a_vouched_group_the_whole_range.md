# One key that moves back costs a vouched group the whole range

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the last fixes, 2027-01-09. 0.3.0 loses the range in any case.

**How it showed.** 100 documents moved while a member of their recipient was down, and one moved back. After a vouching for that member, the other 99 were gone.

**Cause.** `make_way` releases every kept range that meets the returning keys, whole.

**Not attempted.** It was found after the server had been frozen for its last checks. A fix must split the kept range and its sweep around those keys.

**Test.** The script.

**Superseded on 2027-01-10.** [Donors keep no ranges any more](../../decisions/ranges-arrive-on-every-disk.md), and such a move is refused. `a_range_is_refused_though_some_of_it_moved_back_or_its_donor_has_gone` now has the story.
