# An unused index put a capped collection out of order

*2027-01-09 · indexes · fixed*

Found by the independent check of public reports, 2027-01-09. A filter on the field of a hidden, partial or otherwise collated index was answered in the order of `_id`.

**Cause.** The router guessed from the indexes' patterns whether the group would scan the collection, and only then asked for the order of insertion.

**Fix.** The planner itself scans a capped collection by position. The router's guess stays only for groups of format 30.

**Test.** `test_an_index_that_cannot_serve_leaves_a_capped_collection_in_order`.
