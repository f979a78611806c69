# An insert was reordered for a time series that had been dropped

*2027-01-09 · catalog · fixed*

**Found by** the independent check of the fixes to queries, 2027-01-09. It came with efb7737d, so no release had it.

**How it showed.** A series was dropped, and made again with `keepMetaOrder` or as an ordinary collection. Another router's next batch was still stored with `{lng, lat}` swapped.

**Cause.** The router sorted an insert in place, by its cached route, so that an `_id` which it added would last. When the route proved stale, the client's bytes were gone.

**Fix.** The `_id` is added first, and each route then gets its own sorted copy (`WriteOp::sorted`). Entries that are posted ahead to a global index, and the check for overtaken writes, go by that copy too.

**Cost.** An insert that is planned again is sorted again.

**Test.** `test_a_dropped_series_sorts_nothing_for_its_successor`.
