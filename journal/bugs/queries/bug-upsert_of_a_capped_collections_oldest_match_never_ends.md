# An upsert of a capped collection's oldest match never ends

*2027-01-09 · queries · fixed*

Found by the independent check of the fixes to writes, 2027-01-09.

It sorts a full collection of 30,000 by a field with no index, while another client inserts.

**Cause.** Its best match has been evicted by the end of each sweep, and it begins again with no priority.

**Weighed, and not built.** Taking the next best match could pass one that an update has since put first. Leaving it to the router's search would give it priority, but that search cannot insert
into a capped collection, so it would need a way back to the group when it finds nothing.

**Fix.** After three lost sweeps and 5 s, the group itself gives the upsert the right of way that a router asks for its own searches. Each slice renews that for 250 ms,
so it lapses if the upsert ends, or waits for a lock. Inserts were exempt from any right of way, since they take no document. In a capped collection they do, so there they now wait,
which also ends an update or a delete of the oldest match.

**Cost.** Such a write takes 5 s, and then holds up the collection's inserts for a sweep or two and 250 ms.

**Test.** `an_upsert_of_the_oldest_match_ends_beside_inserts_that_evict_it`.
