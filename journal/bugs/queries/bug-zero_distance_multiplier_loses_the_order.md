# A `distanceMultiplier` of zero lost the order

*2027-01-09 · queries · fixed*

**Found by** the independent check of queries, 2027-01-09.

**How it showed.** `$geoNear` with a `$limit` gave documents that were not the nearest. So it did with infinity.

**Cause.** Groups multiplied the distance before it was sorted by, so all documents tied.

**Fix.** Only `distanceField` is multiplied. We first meant to multiply `$meta` too, as before, but MongoDB does not. Groups still heed a multiplier that a router of format 30 sends.

**Test.** `test_a_multiplier_changes_distances_and_not_the_order`.
