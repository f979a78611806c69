# A query of a view could not read its scores

*2027-01-09 · queries · fixed*

Found by the new family `scores` of the comparison with MongoDB. `$meta: "textScore"` on a view that is a text search failed with 40218, as did defining a further view with it.

**Cause.** Stages are parsed before anything says that their collection is a view, and so without its search.

**Fix.** After that error the router asks whether it is one. A view's definition is let off it, as in MongoDB, so a view with no search beneath it fails only when it is read.

The same family showed that MongoDB 8.3 itself loses scores after `$redact`, and after a union unless the next stage sets them. Waybill keeps them.

**Test.** `test_a_query_and_a_further_view_read_the_scores_of_a_view`.
