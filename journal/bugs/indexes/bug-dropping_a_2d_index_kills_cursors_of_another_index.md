# Dropping a `2d` index kills the cursors of another geospatial index

*2027-01-09 · indexes · fixed*

**Found by** the independent check of the fixes to queries, 2027-01-09. It is a regression of a fix since 0.3.0.

**How it showed.** Dropping or hiding a 2d index kills $geoWithin and $nearSphere cursors (175) and snapshot sessions (246) on an untouched 2dsphere index of another field. So does hiding and showing a geospatial index for its own cursors. MongoDB's cursors go on.

**Cause.** `redefine` (shard/src/serve/define.rs) resets `Build::Ready(now)` for each index that `promotes` names; every search goes by that, not only a $geoNear without `key`.

**Fix.** The time of such a promotion is kept apart from the build's, in a row of its own, and only a `$geoNear` with no `key` goes by it.
An index that is shown again is promoted only if another could have stood in for it. Keeping the time in memory alone was weighed: after an election it would either be lost, and give wrong answers, or fail every such cursor.

**Cost.** The row needs format 31 (`INDEX_PROMOTIONS`). Until an upgrade is finalised, a promotion still fails the index's other cursors.

**Test.** `test_a_search_of_places_outlives_a_change_that_leaves_its_meaning`.
