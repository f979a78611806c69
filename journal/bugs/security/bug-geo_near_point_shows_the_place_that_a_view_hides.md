# `geoNearPoint` showed the place that a view hid

*2027-01-09 · security · fixed*

**Found by** the independent check of the fixes to queries, 2027-01-09.

**How it showed.** The reader of a view `[$geoNear, $project]` got each hidden place by `$meta`. MongoDB gives it too.

**Cause.** Measures were carried through the view's stages for the reader's.

**Fix.** For a user who may not read the collection, a stage after the view's own forgets the place and the distance.

**Test.** The script, which `make test` runs.
