# A restore to a time left out a collection for its name

*2027-01-09 · backups · fixed*

**Found by.** The independent check of backups, 2027-01-09.

**How it showed.** `tmp.agg_out.totals` was missing, with exit 0, at a time between its creation and the next segment.

**Cause.** Events did not say which collections a `$out` was filling, so the name decided.

**Fix.** The catalog's outline now keeps `temporary`, and a backup's stream shows it. Format 30 ignores the field, so it needs no gate. For that format's
events the name still decides, and must now end in an ObjectId. It costs 12 bytes in each such row.

**Test.** `test_a_collection_that_is_named_like_one_of_outs_is_restored` in `tests/test_archive_health.py`, and [the script](../../../tests/bugs/backups/restore_to_a_time_leaves_out_a_collection_for_its_name.py).
