# An upgrade swapped the coordinates in a `metaField`

*2027-01-09 · queries · fixed*

**Found by** the independent check of the fixes to queries, 2027-01-09.

**How it showed.** A place `{lng, lat}` became `{lat, lng}`.

**Cause.** [The names in a `metaField` were sorted](bug-time_series_splits_a_sensor_by_the_order_of_its_fields.md).

**Fix.** The sorting is undone.

**Test.** The script, which needs a build of 0.3.0.
