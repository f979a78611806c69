# The broken index of a unique shard key stops writes for good

*2027-01-10 · lost-groups · fixed*

**Found by** [an independent check](../../reviews/moves-and-vouchings.md), 2027-01-10.

**How it showed.** The group refused writes until the index was dropped, and `dropIndexes` failed with 370, since it was the shard key's. It was never in a release.

**Cause.** [The fix that keeps such an index](bug-vouching_drops_a_unique_index_everywhere.md) has only that remedy.

**Fix.** A shard key's index may be dropped while a vouched group has failed to build it for a duplicate. Moves go by each group's own listing, so they need no index meanwhile.

**Tests.** `a_shard_keys_index_can_be_dropped_only_while_a_vouched_disk_breaks_it`, and the script of this name.
