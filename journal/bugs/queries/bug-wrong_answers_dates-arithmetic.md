# Date arithmetic was out by an hour, or a millisecond

*2027-01-05 · queries · fixed*

**How it showed.** Adding days picked the second of two equal wall-clock times, so adding nothing could move a date.
`$dateDiff` in hours was one out on Lord Howe Island. `$subtract` cut off a decimal number of milliseconds.

**Cause.** Each followed another rule than MongoDB's.

**Fix.** `$dateAdd` keeps the starting offset where it can. `$dateDiff` counts the boundaries of the zone's own clocks.
`$subtract` rounds a decimal. Some 13,000 random sums and differences around changes of offset then agreed with MongoDB
6.0.5.

**Test.** Cases in `tests/differential/cases/found.jsonl`.

**Cost.** None.

**An independent check** ran 16,000 new random commands against MongoDB 6.0.5. They were not aimed at this fix, and none
of their differences concerned it.
