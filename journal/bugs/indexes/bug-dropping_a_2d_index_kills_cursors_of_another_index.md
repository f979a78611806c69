# Dropping a `2d` index kills the cursors of another geospatial index

*2027-01-09 · indexes · open*

**Found by** the independent check of the fixes to queries, 2027-01-09. It is a regression of a fix since 0.3.0.

**How it showed.** Dropping or hiding a 2d index kills $geoWithin and $nearSphere cursors (175) and snapshot sessions (246) on an untouched 2dsphere index of another field. So does hiding and showing a geospatial index for its own cursors. MongoDB's cursors go on.

**Cause.** `redefine` (shard/src/serve/define.rs) resets `Build::Ready(now)` for each index that `promotes` names; every search goes by that, not only a $geoNear without `key`.

**Fix.** None has been tried yet.

**Test.** [The script](../../../tests/bugs/dropping_a_2d_index_kills_cursors_of_another_index.py), as an expected failure.
