# `$out` could not replace a time series whose first index had been changed

*2027-01-09 · catalog · fixed*

Found by the independent check of definitions, 2027-01-09. It failed with 86, or brought a dropped index back.

**Cause.** Its temporary collection began with that index, as any new time series does. **Fix.** It now gets only the target's.

**Test.** `test_out_keeps_just_the_indexes_that_it_has`.
