# An array filter that served two fields of a series was left unsorted

*2027-01-09 · queries · fixed*

**Found by** the independent check of the fixes to time series, 2027-01-09. No release had it.

**How it showed.** One identifier of `arrayFilters` picked items both in the `metaField` and beside it. Its `$ne` then erased the item of the `metaField` that it meant to spare.

**Cause.** The stored item has sorted names there, and names as written elsewhere. One filter cannot match both, so 5c6314f2 left it as it was written.

**Fix.** Such a filter gets a sorted twin, whose identifier ends in `InMetaField`, and the paths within that field use the twin. A statement that has that identifier already is refused for having two.

**Cost.** One more filter, only where sorting changes it.

**Test.** `test_one_array_filter_picks_the_same_items_in_the_meta_field_and_beside_it`.
