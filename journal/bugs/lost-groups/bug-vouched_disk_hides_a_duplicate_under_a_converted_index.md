# A vouched disk hides a duplicate under a converted index

*2027-01-10 · lost-groups · fixed*

**Found by** [an independent check](../../reviews/moves-and-vouchings.md), 2027-01-10.

**How it showed.** A scan found two documents with one key, and a repeated query by the index found one. 0.4.0 does the same.

**Cause.** `collMod` makes an index unique under the same id. The old disk had that index ready, so it took it for unique, though it had never built the trial.

**Fix.** A vouched group builds such an index again, unless it has finished the trial. A duplicate then ends as [under a forgotten index](bug-vouching_drops_a_unique_index_everywhere.md).
A group that 0.4.0 has already reconciled is not mended: drop the index there, and create it again.

**Tests.** `an_index_that_was_made_unique_since_the_old_disk_is_built_again`, `a_group_that_was_once_vouched_for_builds_no_index_again_that_it_has_tried`, and the script of this name.
