# `min` ran on an index that was not hinted

*2027-01-09 · queries · fixed*

**Found by** staging a lead of an independent check, 2027-01-09.

**How it showed.** `min: {_id: 5}` with a wildcard or text hint ran on `_id`. MongoDB and 0.3.0 give 51174.

**Cause.** A hint that would lose matches is now ignored, and the bounds were checked against the index that took its place.

**Fix.** They are checked against the hinted one.

**Test.** `test_min_is_refused_with_a_hint_that_would_be_ignored`.
