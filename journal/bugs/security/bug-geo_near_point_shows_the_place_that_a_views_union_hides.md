# `geoNearPoint` showed the place that a view's union hid

*2027-01-09 · security · fixed*

**Found by** the independent check of the second fixes, 2027-01-09.

**How it showed.** A user who could read the view's own collection got the places of one that it joined.

**Cause.** [The first fix](bug-geo_near_point_shows_the_place_that_a_view_hides.md) asked only about `viewOn`.

**Fix.** A view is left open only to a user who may read all that it reads.

**Test.** The script, which `make test` runs.
