# A view that adds a constant to its series misses it

*2027-01-09 · queries · open*

**Found by** the independent check of the last fixes, 2027-01-09. 0.3.0 does not have it.

**How it showed.** A view projected a date, a null or an array's index into the `metaField`. A filter with the very value that it showed found nothing.

**Cause.** 682d8e09 and 9c1b4f5c sort a view's filter if its stages leave that field as it is. `only_picks` takes any value but a string, an array or an operator for a flag, though only numbers and booleans are. And `$unwind` may write there.

**Not attempted.** It was found after the server had been frozen for its last checks. The fix is small: accept only those two kinds, and look at `includeArrayIndex`.

**Test.** The script.
