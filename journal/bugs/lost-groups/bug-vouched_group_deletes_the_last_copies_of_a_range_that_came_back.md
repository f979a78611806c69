# A vouched group deletes the last copies of a range that came back

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the last fixes, 2027-01-09. 0.3.0 keeps no copies, and so loses the range too.

**How it showed.** g0 had kept a range for g1. While a member of g0 was down, g1 was drained and removed. After a vouching for that member, all 100 documents were deleted, though its disk had them as of the first move.

**Cause.** 693537af sweeps such copies, since showing them [brought back deleted documents and left indexes short](bug-vouched_group_shows_the_stale_copies_that_it_had_kept.md). It does so even if nobody can refill the range, and sets nothing aside.

**Not attempted.** It was found after the server had been frozen for its last checks. Setting the store aside first, as for a forgotten departure, would leave them to `waybill given-up`.

**Test.** The script.

**Superseded on 2027-01-10.** [Donors keep no ranges any more](../../decisions/ranges-arrive-on-every-disk.md), and such a move is refused. `a_group_that_forgot_a_ranges_return_shows_none_of_its_orphans` now has the story.
