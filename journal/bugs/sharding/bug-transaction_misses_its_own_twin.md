# A transaction missed a twin that it had itself brought into a group

*2027-01-05 · sharding · fixed*

**How it showed.** A transaction changed a document's shard key, and so sent it to the group that held its [twin](../../decisions/twins.md). Afterwards, in the same transaction:

- `updateMany` and `deleteMany` passed the document by, and said nothing. A sorted `findAndModify` failed with a write conflict, each time that it was run.
- Once it had deleted the twin, it could insert a second document with the same `_id` *and* shard key. Both were acknowledged, and the range's next move kept only one.

**Cause.** [Since a transaction may make a twin](bug-twins_fail_a_copy_or_a_new_shard_key.md), a numbered place can be in its own writes alone. Scans merge those in, and so did the insert of a twin. But the search for a
document that a router has named read only the stored listing, and an ordinary insert only the stored places.

**Fix.** Both also go through the transaction's edits of that `_id`'s numbered places. The other readers of those places serve moves, which wait for the locks.

**Tests.** `a_write_to_many_reaches_a_twin_that_its_transaction_has_brought` and `an_insert_is_refused_for_a_twin_that_its_transaction_has_brought`, in `router/crossings.rs`. Both cases also fail on real processes of a200c8f.

**Cost.** Only for an `_id` that has twins: such a statement reads the shard key of each twin that its transaction has written. No format changes.

## Independent check

By reading. Every reader of an `_id`'s places was gone through: the three kinds of search, inserts, reservations, the choice of a vacant place, unique keys, shared increments, deferred writes, parcels and sweeps.
Each merges the transaction's edits, or waits for the lock on the place. A prepared twin is covered by its lock on the first place, which its prepare record keeps. Nothing was found.
A second check saw both tests fail without the fix, and [a random search](bug-range_leaves_a_key_that_was_passed_through.md#a-random-search-for-others) found nothing.
