# A search changed its meaning when its index was replaced

*2027-01-09 · indexes · fixed*

Found by the independent check of queries, 2027-01-09. A `$text` cursor that scanned another index gave 101 of 8,000 matches and 5 other documents, with no error.

**Cause.** Each page took the search's fields from the text index that existed then.

**Fix.** `shard/data/usable.rs` binds a filter only to indexes that were ready at its time. Recording the index in the bookmark was the first idea; it needed a new message, and did nothing for a transaction's second search.
A page also counts the index's readiness as a change, and offers no pin, so that no snapshot moves forward across a replacement.

Readiness alone missed one case. A `$geoNear` with no `key` can pass to an *old* index, if that is unhidden or a `2d` index that outranked it goes.
Such an index counts as ready only from that moment, which is stored in the row that it has already.

**Cost.** A search no longer runs by a scan while its index is being built; it fails, as in MongoDB. A cursor on a geospatial index fails if that index takes over in this way.

**Tests.** `test_a_text_cursor_outlives_the_hiding_of_its_index_and_fails_once_that_is_replaced` and the two after it, in `tests/test_plans_agree.py`.
