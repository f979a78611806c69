# Changing a shard key brings deleted documents back

*2027-01-10 · sharding · fixed*

**Found by** the independent check of shard keys, 2027-01-10.

**How it showed.** One session took the same parcel off a queue before the rename and after it.

**Cause.** No validator stops a deletion. The steps repeated those after the rename, unless their program had died.

**Fix.** A read-only collection refuses deletions too, so nothing follows the rename: see [the decision](../../decisions/a-read-only-collection-for-the-switch.md). During the switch they now fail with 121, as other writes do.

**Test.** `test_no_kind_of_write_passes_during_the_switch`, and the script.
