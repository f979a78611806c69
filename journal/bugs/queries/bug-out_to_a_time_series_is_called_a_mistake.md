# `$out` with `timeseries` was called a mistake

*2027-01-09 · queries · fixed*

Found by the independent check of public reports, 2027-01-09. It failed with 40415, as a misspelling does.

**Cause.** The option was unknown. **Fix.** It is refused as missing, with 238, and the manual says what to do instead.

**Test.** `test_out_keeps_just_the_indexes_that_it_has`.
