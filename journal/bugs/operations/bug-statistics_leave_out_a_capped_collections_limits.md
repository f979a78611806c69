# Statistics left out a capped collection's limits

*2027-01-09 · operations · fixed*

Found by the independent check of public reports, 2027-01-09. `collStats` and `$collStats` had no `max` or `maxSize`.

**Cause.** They were told only whether it was capped. **Fix.** They are given its cap.

**Test.** `test_statistics_give_the_limits`.
