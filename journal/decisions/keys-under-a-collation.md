# Keys under a collation

*2027-01-09 · sharding · current*

**Problem.** Documents are placed and locked by the bytes of their keys, but a collation gives one key many spellings. An independent check made
100 documents by upserting 30 logins, and saw a move change which twin a read met. The options below were weighed, and only the chosen ones built.

## Making upserts meet

| Option | Verdict |
|---|---|
| Take turns in the group that inserts, as for a long search | Enough only if the rivals spell the key alike |
| Lock the key's entry of the collated `_id_` index in each group | A prepare record cannot hold such a lock without an edit, so an election would lose it. Nor has a shard key such an index |
| Lock a *turn*: an `_id` that is an array of the collated key's hash, which no document can have | Chosen. It is an ordinary `Reserve`, so it needs no gate and outlives an election. A collision only makes strangers queue |

The turn is locked in every group that was searched, since routers on either side of a move may disagree on the first. The holder then searches again.
A shard key's turn is not taken in a client's transaction, nor by an upsert that gives an `_id`.
Rivals that use different collations and different spellings take different turns, unless they give the `_id` of a collection that has a default.

## Ordering twins

Twins are sorted by their shard keys, but a sort follows the query's collation, under which `oslo` and `OSLO` tie. So those fields have the direction `Sort::BY_BYTES`.
It is the number just above 1, which a node of format 30 reads as ascending. A new operator would have needed a gate, and so a read of the catalog inside a query.

A group keeps a record of twins whose bytes are equal, and none of the others. Starting one now would miss those that are stored already. So a group says that any collated `_id`
may have twins, and the read runs twice.
