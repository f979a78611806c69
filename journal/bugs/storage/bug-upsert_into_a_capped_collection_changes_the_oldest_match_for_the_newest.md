# An upsert into a capped collection changed the oldest match for the newest

*2027-01-09 · storage · fixed*

The independent check of the fixes to definitions, 2027-01-09, found this. With a search too long for one step, an upsert ignored `{$natural: -1}` and hints, and overwrote the wrong document. The fix for [long upserts](bug-upsert_into_a_large_capped_collection_is_refused.md) had brought it in.

**Cause.** The sweep goes by position, and ranked matches only by their sort keys. A natural order is given by a hinted index alone.

**Fix.** A match's rank now includes its entry in the hinted index, in the plan's direction. One that a sparse or partial index leaves out is no match.
Scanning that index in slices was rejected by reading: an insert or an update behind the scan would be missed, and two upserts could both insert.

**Cost.** Such an upsert sweeps the whole collection.

**Test.** `test_an_upsert_with_a_long_search_keeps_its_order` in tests/test_capped.py.
