# A fast clock failed a young cursor after many moves

*2027-01-09 · sharding · fixed*

**Found by** an independent check with wrong clocks, 2027-01-09.

**How it showed.** A cursor was open through 270 moves. A router then started three days ahead, and after three more moves the cursor failed with `QueryPlanKilled`.

**Cause.** A collection forgets the moves that are 48 hours old, but for the last 256. Their age went by cluster time, which follows the fastest clock.

**Fix.** A gap between two moves counts as an hour at most. No monotonic clock will do, since any router must work out the same entry. Keeping them by size alone would leave every much-moved collection with an entry of 1 MiB.

**Cost.** A collection that seldom moves keeps the record of a burst for up to 48 more moves. Each jump still takes up to an hour from a cursor's 48.

**Test.** `a_jump_of_the_clock_does_not_age_them` (catalog), and the script of this name.
