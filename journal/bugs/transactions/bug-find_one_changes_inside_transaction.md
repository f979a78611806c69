# The same `findOne` gave two documents in one transaction

*2027-01-05 · transactions · fixed*

**How it showed.** Once the router had learnt to lock such a read, a transaction's `findOne` gave one job, and after its snapshot had
moved, another that had been inserted meanwhile. A repeated `findOneAndUpdate` or `updateOne` could do the same with no learning.

**Cause.** A lock was taken as proof that the reply still held. It keeps a document unchanged, but does not keep it first among several matches.

**Fix.** A lock stands for a reply only if the filter gives a whole `_id`, or a whole key of a built unique index that is neither
sparse nor partial (`Route::names_one_document`). Any other read is checked again even under a lease, and any other write becomes a
reading. A batch with such a write does not move the snapshot itself. Such a write can still share a counter.

**Test.** `a_lock_on_any_one_match_does_not_keep_it_first` and `nor_does_a_write_to_any_one_match`, in `crates/router/tests/router/advances.rs`.
Both fail without the fix.

**Cost.** After a read or a write of any one match, a move checks that whole filter, which takes a round trip and fails if any document
that it examines has changed. In a busy queue that is a write conflict, as in MongoDB. So is such a write without the shard key
whose own document has changed. Statements that name their document cost what they did. Not measured.

**An independent check** staged four ways in which a filter that was taken to name one document came to match a second, in the
router's test cluster. In each the snapshot moved all the same, and each is now mended:

- An `_id` without its shard key, when a twin arrived in another group. A filter must now give the shard key too.
- The same, when the collection was sharded after the write. Sharding now ends the locks in it (`admits_more_matches`).
- A unique index that was dropped after the write, which now ends those locks too; or before it, unknown to the router. In a transaction, a
  request now follows a later route only if that has kept every index (`Route::names_like`), and is otherwise planned again.
- A unique index on `legs.from` and `legs.to`, which a filter can match in different elements. No index with two paths into one field counts.

Their tests are `an_id_without_its_shard_key_does_not_name_one_document` and the three after it, and each failed first. The cost, not
measured: an update by `_id` without the shard key is never deferred, and gets a write conflict if its document has changed, as in MongoDB;
and dropping a unique index aborts the transactions that are writing to its collection, as making one does.
