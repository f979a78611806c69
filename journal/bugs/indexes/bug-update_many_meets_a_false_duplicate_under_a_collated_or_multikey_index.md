# An `updateMany` meets a false duplicate under a collated or multikey index

*2027-01-10 · indexes · fixed*

**Found by** the independent check of shard keys' fixes, 2027-01-10.

**How it showed.** Moving each later stop up by one still failed with 11000 if the index or the command had a collation, or the index was multikey.

**Cause.** [The first fix](bug-update_many_that_closes_a_gap_meets_a_false_duplicate.md) got the index's order by asking for a sort, which such an index does not give.

**Fix.** The router then leaves the query as it is, and merges the groups' documents by each one's first entry within the index's bounds. That costs computing their keys. A scan of a text or a geospatial index, or of several for an `$or`, is still not merged.

**What failed.** Sorting in the router was not built. An array sorts by its least item, which need not be the one that the scan meets.

**Test.** `test_an_update_many_passes_keys_on_by_an_index_that_gives_no_sort`, and the script.
