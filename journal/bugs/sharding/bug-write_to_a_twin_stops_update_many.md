# A write to a twin stopped an `updateMany`, which then reported no change

*2027-01-05 · sharding · fixed*

**How it showed.** Two matches shared an `_id`, and another client wrote one of them. The `updateMany` failed with 175, and said `n: 0` though it had
changed other documents. Any `updateMany` or `deleteMany` that failed part-way said the same.

**Cause.** A statement matched only a document that had not been written since the scan, because a commit that removed one document and put
another in its place looked like an update. The router then sought it by `_id` alone, and gave up on finding two. Its counts went with any error.

**Fix.** Such a commit now stores a deletion just beneath the new version (`shard/src/tenure.rs`). So a statement can ask only that its document has
*stayed*, and ordinary writes no longer disturb it. A twin that does change its shard key is followed if the others stayed, through any range moves
(`router/src/write/families.rs`). A failed write keeps its counts, in `update`, `delete` and `bulkWrite`, and the rest of its last round is counted too.

**Tests.** `an_update_of_many_writes_each_twin_once_whatever_befalls_one_of_them` in `router/crossings.rs`, and
`test_an_update_many_that_fails_counts_what_it_changed` in `test_twins.py`.

**What is left.** If two documents with one `_id` both come or go during the update, nothing says which became which: that would take an identity
stored with every document. The update still fails with 175, now with true counts. A twin that has had 50,000 versions since the scan is taken to have gone.
An outage fails the whole command, whose outcome is unknown and has no counts.

**Cost.** A new kind of row in prepare records, and `Yield::IdsPresentSince` in place of `IdsUnchangedSince`. A change of shard key within a group stores
two more small rows until the horizon passes. A statement whose document has been written since the scan reads its versions since then. Not measured.

**Independent check.** Six sets of three twins changed their shard keys 1,278 times, alone and in transactions, through 150 range moves and 25 elections.
No `updateMany` wrote a document twice, and each of the 254 that succeeded wrote all once and counted them. About as many failed with 175, which that much change allows.
By reading, neither compaction nor the removal of old deletions takes the version that lies just above one.
