# A promotion just as a `$out` began left a temporary collection

*2027-01-10 · backups · fixed*

**Found by** [the check of the standby](../../reviews/check-of-the-standby.md), 2027-01-10, in three of twelve runs.

**Cause.** The follower makes a collection, and then records it. A promotion drops the temporary collections that are on record, and one that came between the two steps missed it.

**Fix.** If the checkpoint says that a definition was being changed, the promotion lists the collections, and drops any with such a name and no record. It does so before it opens the standby, since a later one could be an application's.

**Test.** `test_a_promotion_just_as_a_pipeline_begins_its_output_leaves_no_temporary_collection`, in `tests/test_standby.py`.
