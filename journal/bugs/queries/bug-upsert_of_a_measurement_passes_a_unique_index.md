# An upsert of a measurement passed a unique index

*2027-01-09 · queries · fixed*

**Found by** the independent check of the fixes to queries, 2027-01-09.

**How it showed.** An insert and an upsert of one sensor and time made two measurements.

**Cause.** [The insert's `metaField` was sorted](bug-time_series_splits_a_sensor_by_the_order_of_its_fields.md), and the upsert kept its filter's order.

**Fix.** The sorting is undone.

**Test.** The script, which `make test` runs.
