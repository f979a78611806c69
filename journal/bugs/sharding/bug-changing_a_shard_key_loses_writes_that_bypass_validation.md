# Changing a shard key loses writes that bypass validation

*2027-01-10 · sharding · fixed*

**Found by** the independent check of shard keys, 2027-01-10.

**How it showed.** A loader inserted with `bypassDocumentValidation` during the manual's steps, and acknowledged inserts were gone afterwards.

**Cause.** The steps closed the old collection with a validator. The rename dropped whatever had passed it.

**Fix.** The steps make the collection read-only: see [the decision](../../decisions/a-read-only-collection-for-the-switch.md).

**Test.** `test_no_kind_of_write_passes_during_the_switch`, and the script.
