# A global index hid a document that was upserted over an orphan

*2027-01-05 · sharding · fixed*

**How it showed.** A document with an array in some field moved to another group, and was deleted there. A global index on the field was made before the donor had swept its orphan. An upsert then gave the donor a
document with that `_id`, another shard key, and the same array. A query for an item of the array did not find it, for as long as that generation of the index served.

**Cause.** A group demands only the postings that a document did not need before, and took the orphan in its place for what it was before. An ordinary entry holds the shard key, so those always differed. But the posting
that tells a keeper of an array, or of a long key, holds none. The fill had never seen the orphan, so no keeper had been told. A router posts for an insert by itself, unless its keys are very costly.

**Fix.** An orphan counts as having had no postings, as it already did for the entries of a local index (`shard/src/global/demand.rs`).

**Test.** `an_upsert_over_an_orphan_posts_what_a_global_index_never_had_from_the_orphan`, in `router/crossings.rs`.

**Cost.** While a group holds orphans or arriving copies, a write works out one more shard key for each global index. No format changes.

## Independent check

By reading every use of an edit's earlier version. The fix holds. Validators, images and `$inc` are given only a document that a search has shown. Tallies weigh each side by its own range. A unique key begins with the
shard key, so an orphan's cannot clash. A delta on an orphan is sound, since the sweep waits for the lock. A collection that has ever moved is not spread at once when it is sharded, so its orphans stay hidden.
One other place did take an orphan's word: [a range could leave a prepared pin](bug-range_leaves_a_prepared_pin.md), which is fixed, as is [its like under a lease](../lost-groups/bug-lease_vouches_for_an_absent_twin.md).
A second check saw the test fail without the fix, and [a random search](bug-range_leaves_a_key_that_was_passed_through.md#a-random-search-for-others) found nothing. That had no arrays.
