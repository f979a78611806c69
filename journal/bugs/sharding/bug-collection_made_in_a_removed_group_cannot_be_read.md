# A collection that was made in a removed group could not be read

*2027-01-05 · sharding · fixed*

**How it showed.** A `create` was held up while the group that it had chosen was removed. The balancer gave the collection to
another group, but every read through the router that had made it failed.

**Cause.** The closed group answered the old route with an error, and nothing made the router load a new one.

**Fix.** A router takes that answer to a read as word that its route is stale. If the catalog still names the closed group, the
router first gives the collection to another, as the balancer would. So does one that knows the group to be removed, for a read or
a write.
The two routes no longer count as placing keys alike, or the read would have gone to the closed group again and found nothing.

**Test.** `a_collection_that_was_made_in_a_removed_group_is_read_through_the_router_that_made_it`, in
`crates/router/tests/router/changes.rs`.

**Cost.** None. A write that meets the closed group before its router knows of the removal still gets a retryable error.

**Independent check.** Only read. The router acts only when the group has closed or been removed, and loads the entry again before
it changes it. Nothing was found.

**A second independent check** read it for tallies, keepers, sponsors and provisional collections in a closed group, and ran [a randomised test](../../reviews/third-hunt-ddl.md) that removes
and stops groups beside creations and paused routers. The fix held. What stands in for a removed group [gave a false answer elsewhere](bug-removed-donor-seems-to-keep-its-range.md), which is mended.
