# A collated time series could not be sharded by its own fields

*2027-01-09 · sharding · fixed*

Suspected by an independent check, 2027-01-09, and then reproduced.

`shardCollection` by its `metaField` and `timeField` got error 86.

**Cause.** The key needs a simple index, and the collated one had the name.

**Fix.** That name then ends with `_simple`. It costs nothing.

**Test.** `test_a_collated_time_series_is_sharded_by_the_fields_of_its_own_index` in `tests/test_collated_keys.py`.
