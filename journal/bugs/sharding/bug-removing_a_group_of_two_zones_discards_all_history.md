# Removing a group of two zones discarded all history

*2027-01-09 · sharding · fixed*

**Found by** the independent check of the core at 0.3.0, 2027-01-09.

**How it showed.** A scratch collection was dropped in a group of two zones, and the group was removed. Every earlier token then got error 286, though no collection had ever had a zone range.

**Cause.** A dropped collection's entry has no ranges, so `heir_of` took it to have been in all the group's zones at once. No other group was, so its rows were discarded.

**Fix.** The catalog's own change row for a drop, or for a rename that replaces, now has the collection's zone ranges in its outline. When no group is in all the zones, a removal first reads those rows,
and sends each change to a group of its own zone. That reads through the catalog's history at each try. The outline is BSON, and 0.3.0 ignores the field, so it needs no gate. A collection that 0.3.0 dropped is treated as before.

**Rejected.** A document in the catalog for each dropped collection with zones. It would need clearing up, and its absence could not be told from a drop by 0.3.0. The change row lasts exactly as long as it is needed.

**Test.** `a_dropped_collections_history_goes_by_the_zones_that_it_had` (router), and [the script](../../../tests/bugs/sharding/removing_a_group_of_two_zones_discards_all_history.py).
