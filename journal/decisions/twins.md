# One `_id` in two groups

*2027-01-04 · sharding · current*

**Problem.** In a collection sharded by another field, only one group checks an insert's `_id`. Two inserts or upserts with
different shard keys can therefore both succeed. We had documented that, and had a move that would bring the two together
fail. An independent check showed the price: a backup that verified could not be restored into fewer groups, and
`removeShard` stayed "ongoing" for ever. Whatever a cluster accepts, it must be able to move and to restore.

## Prevent the duplicate

Each insert would also claim its `_id` in the group that the `_id` hashes to. We tried that from the client's side, with a
second collection sharded by `_id`: 3.3 KB documents, 16 threads, three groups, a development build on a crowded 32-core
machine. The figures are all the servers' processor time for each insert, in three runs of 2,000.

| | Microseconds |
|---|---|
| A plain insert | 870, 721, 712 |
| A claim, then the insert | 1,291, 1,569, 1,227 |
| Both in one transaction | 1,467, 1,551, 1,741 |

Built into the router, it would save the client's extra requests but not the second replicated write, and we could afford
3%. Worse, 31% of the inserts for two healthy groups had their claim in the third, and would wait out its elections. That
breaks the fifth promise. Asking every group whether it has the `_id` is worse on both counts. So we built neither.

## Hold both

**Putting the shard key in every document's key** is the tidy way. But a read by `_id` alone, the commonest there is, would
become a scan that can use neither the cache nor the store's filters, and every index entry would grow. We did not build it.

**Chosen: numbered places.** A document is stored under its `_id`, as before. One that arrives to find that place taken
gets the next free numbered place, which sorts just after it (`shard/src/twins.rs`). Scans, indexes, locks, versions and
the sweep of orphans already worked on opaque keys, and did not change. What did:

- A group keeps, with each collection, the hashes of the `_id`s that have ever had a twin there. Only those are looked up by
  a scan. With none, the cost is a test of an empty set. Past 1,024, every `_id` of that collection is, in that group.
- A parcel names a document by its `_id` and shard key, since its place may differ between donor and recipient. The code
  that noticed clashes, and tried to tell them from one document in transit, is gone.
- A statement for a document that a router has found names its shard key too.
- The planner takes `_id` for unique, so it thought that a scan by `_id` was in order for `{_id: 1, site: 1}`. A group with
  twins leaves such sorts to the router.
- An ordinary insert is refused if any place of its `_id` is taken. A restore sends `allowTwins`, and is refused only for
  the same shard key.

The mark between an `_id` and its number is `0xFFFF`. Our first choice was `0x81`, just above the byte that ends an `_id`.
But in an index entry the `_id` is followed by its length, and with an `_id` of 33,024 bytes a page that ended on one twin
would have skipped the other.

Forty batches of 500 inserts went in turn to builds from just before and just after the change. The medians were 110 and
100 microseconds of the servers' processor time for each document, with quartiles of 86 to 149 and 86 to 141. That shows no
cost, but on so crowded a machine it could not show one of 3% either.

## What is left

- A document that changes its shard key while its range is being copied can meet its own stale copy, and take a numbered
  place. That costs speed for that `_id`, and nothing else.
- The hashes are never forgotten, even when the twins are deleted. A backup and restore starts afresh.

The simulator's seeds from 500,000,000 keep eight documents with one `_id` among others that change their shard keys,
while ranges move and groups are removed.
