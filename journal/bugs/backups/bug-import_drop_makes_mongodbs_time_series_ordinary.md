# An import made MongoDB's time series ordinary

*2027-01-09 · backups · fixed*

Found by the independent check of the fixes to imports and migrations, 2027-01-09.

An insert between the drop and the `create` made an ordinary collection, which was loaded with exit 0.

**Cause.** The copy took whatever had the name.

**Fix.** [Usually there is no drop now](bug-import_drop_empties_a_time_series_in_mongodb.md). Where there is, both steps are repeated until the `create`
succeeds. After 100 tries the import fails, and keeps the stand-in.

**Test.** `test_mongodb_keeps_a_whole_time_series_through_its_replacement` in `tests/test_mongodb_tools.py`.
