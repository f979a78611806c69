# A standby kept a collection without its source's options

*2027-01-10 · standby · fixed*

**Found by** the independent checks of the standby, 2027-01-10. `updateZoneKeyRange` made the collection on a lagging standby, which never got its collation or validator.

**Cause.** The follower took `NamespaceExists` for its own earlier try, and never compared the result.

**Fix.** A `create` now replaces whatever has the name, which can hold none of the source's documents. Definitions are compared after each change, at each start and every 10 s, so a standby that has this damage is copied again. Each comparison lists both catalogs. See [the decision](../../decisions/a-standby-compares-states.md).

**Test.** `test_definitions_that_differ_are_brought_to_the_sources`, in `tests/test_follower.py`, and `tests/bugs/standby/standby_zone_range_makes_a_collection_without_its_options.py`.
