# An upgrade sent a time series out of its zone

*2027-01-09 · security · fixed*

**Found by** the independent check of the fixes to queries, 2027-01-09.

**How it showed.** After `finalize`, every new measurement of a collection that was zoned by `{region, device}` was stored outside its zone.

**Cause.** [Sorting the names in a `metaField`](../queries/bug-time_series_splits_a_sensor_by_the_order_of_its_fields.md) changed its shard key.

**Fix.** The sorting is undone.

**Test.** The script, which needs a build of 0.3.0.
