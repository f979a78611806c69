# A `distanceField` within an array was lost

*2027-01-09 · queries · fixed*

**Found by** the independent check of queries, 2027-01-09.

**How it showed.** `distanceField: "legs.km"` put the distance in every item of `legs`, and nowhere if that was empty.

**Cause.** The stage set its fields with one `$set`, which passes through arrays.

**Fix.** Each array on the path is first replaced by an empty document, as in MongoDB, and for `includeLocs` too. It costs a `$set` for each dot.

**Test.** `test_a_distance_replaces_an_array_on_its_path`, whose answers are MongoDB's.
