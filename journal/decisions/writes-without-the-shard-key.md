# Writing one document without its shard key

*2027-01-04 · sharding · current*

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
groups that own ranges now would let a move send the retry to a group that never heard of the original. A filter that narrows
the shard key [now picks a key](../bugs/transactions/bug-writes_need_an_unrelated_group.md), whose owner keeps the receipt.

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

## A job queue

A sorted `findOneAndUpdate` finds the same first job for every worker. One wins, and the rest searched again, up to a
hundred times, and then gave `WriteConflict` to a client that had no transaction to repeat. We had reasoned that a hundred
losses meant a document under siege. With 200 workers it is an ordinary day.

Now such a write tries until it wins or its `maxTimeMS` is up, and [is given way](../bugs/transactions/bug-overtaken_write_gets_a_conflict.md) if
it loses for long. Trying alone would leave every worker searching once for
every job. So after its first loss a write joins a line on its router's thread, and only the first in each line tries
(`write/rivals.rs`). Nobody waits more than 100 ms for the write ahead, which may be stuck on an election.

| 200 workers, 2,000 jobs, three groups; one run each on a crowded 32-core machine | Jobs a second | Errors | p99 |
|---|---|---|---|
| Before | 164 | 211 | 3.7 s |
| With lines (a development build) | 471 | 0 | 1.1 s |

Letting a loser take the second job of its own search would let many proceed at once. We did not, since a more urgent job
may have arrived since that search, and the write would no longer have taken the first.

## A filter that lists its documents

Each statement of an `updateMany` carried the whole filter, and its group parsed it. With an `$in` of 20,000 `_id`s that
took 42 s. Trimming the list down to each statement's own `_id` would have mended that one shape, and left a list of any
other field as it was. Instead a statement that repeats the one before is encoded as its document alone
(`protocol/src/repeats.rs`), and the group keeps the last few long filters parsed (`shard/src/filters.rs`).

The same delete now takes 0.4 to 0.6 s, by `_id` or by another index, in one group or three (a development build, one
run). `find` and `count` take 0.2 to 0.3 s. They parse the filter for each page, so a long filter now gets longer pages.
With 200,000 values, a write takes 7 to 12 s on a crowded machine, against 2 to 5 s for an update of the same documents
with no list.
