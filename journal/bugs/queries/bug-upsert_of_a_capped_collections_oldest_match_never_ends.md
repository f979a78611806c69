# An upsert of a capped collection's oldest match never ends

*2027-01-09 · queries · open*

Found by the independent check of the fixes to writes, 2027-01-09.

It sorts a full collection of 30,000 by a field with no index, while another client inserts.

**Cause.** Its best match has been evicted by the end of each sweep, and it begins again with no priority.

**Weighed, and not built.** Taking the next best match could pass one that an update has since put first. Leaving it to the router's search would give it priority, but that search cannot insert
into a capped collection, so it would need a way back to the group when it finds nothing.

**Script.** `tests/bugs/upsert_of_a_capped_collections_oldest_match_never_ends.py`.
