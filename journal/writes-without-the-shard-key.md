# Writing one document without its shard key

**Problem.** `updateOne({_id: 7}, ...)` on a collection sharded by another field could belong to any group. A retry may
come through another router while the original still runs, and may find a different document, so a receipt beside the
document does not stop it from applying twice. The same goes for a search that is too long for a group to do in one turn.

**Options.** Sending the write to every group can change several documents. Trying groups in turn is slow, and a retry
can stop at an earlier one. Refusing such writes breaks object mappers.

**Chosen.** Find one match with a fresh read, then write that document by `_id` in a transaction of the router's own.
For a retryable write, the same transaction stores the client's receipt in one group that every router agrees on, and
that group lets only one such transaction commit. A loser recalls the winner's result. A write that matched nothing
stores its receipt too. It costs three round trips where a targeted write costs one, and the search asks every group.

The receipt is looked for only after something has gone wrong, which saves the usual case a round trip. That includes
any error: a retry's duplicate key may be its own original's doing.

The receipt's group is picked by session from a list that is fixed when the collection is sharded. Picking from the
groups that own ranges now would let a move send the retry to a group that never heard of the original.

`updateMany` and `deleteMany` read the matching ids at one time, then send a statement for each, which checks the filter
again. In a transaction all the ids are read first, since the scan would otherwise meet its own updates further along an
index.

An upsert that lacks the shard key searches every group, and if nothing matches, the router makes the document and
inserts it where its key says. At first such upserts were refused, because two with the same filter can each insert, in
different groups. But that refused `updateOne({email}, ..., {upsert: true})` on any collection sharded by `_id`, and two
of the first tests through a driver met it. MongoDB allows these since 7.1, and has the same race wherever no unique
index covers the filter. Upserts that name the shard key meet in one group, and insert once.

## Bugs found

- When the search found nothing, the upsert's transaction was allowed to move its snapshot forward without checking the
  search again. The second of two racing upserts then failed with a duplicate key where it should have updated. Found
  on review, and shown by a test before the fix.
