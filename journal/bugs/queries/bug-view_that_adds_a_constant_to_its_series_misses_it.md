# A view that adds a constant to its series misses it

*2027-01-10 · queries · fixed*

**Found by** the independent check of the last fixes, 2027-01-09. 0.3.0 does not have it.

**How it showed.** A view projected a date, a null or an array's index into the `metaField`. A filter with the very value that it showed found nothing.

**Cause.** 682d8e09 and 9c1b4f5c sort a view's filter if its stages leave that field as it is. `only_picks` takes any value but a string, an array or an operator for a flag, though only numbers and booleans are. And `$unwind` may write there.

**Fix.** Only numbers and booleans are flags, and an `$unwind` whose `includeArrayIndex` is within the field does not keep it.

**Test.** `test_a_view_that_adds_to_the_meta_field_finds_what_it_shows` in `tests/test_time_series.py`.
