# Refining a shard key

*2027-01-10 · sharding · current*

One value of a shard key is never split, so a customer with 30% of the traffic filled one group and nothing could relieve it.
MongoDB's answer is `refineCollectionShardKey`, which there changes only the catalog. Here the key is used for more:

| Use | What a longer key breaks |
|---|---|
| Bounds, past moves and orphan ranges, all as encoded bytes | `{customer: "m"}` and `{customer: "m", order: MinKey}` differ, so old and new spans would leave slivers |
| A group's listing, by which it moves and samples a range and finds twins | Its entries have the shorter key |
| A document's name in an `updateMany`: its `_id` and encoded key | A name from before matches nothing afterwards |
| Where a retryable write leaves its receipt | A filter that gave the whole key no longer does, and its retry would look elsewhere |
| Entries of global indexes | They no longer say which group has the document |
| A unique index that begins with the key | It may now span groups |
| `documentKey`, in streams, archives and standbys | Earlier events lack the new fields |

## The design

1. **Announce.** The entry gets a coming key, as for `shardCollection`, and its moves are called off. From then on a write must suit the longer
   key, and a change to a new field is a change of shard key. So no prepared transaction changes one in place after the switch.
2. **Check.** Each owner waits for the transactions that were prepared earlier, and reads its documents for arrays. A failure withdraws the key.
3. **Switch**, in one write to the catalog. Bounds and key zones are lengthened, global indexes retire, and the layout records the old key's length.
4. **List.** A group that installs the key removes its listing, and a sweep makes it again. Meanwhile it gives away no range and is not sampled,
   and finds a twin by reading all the places of its `_id`. The command waits for this, and the groups finish it by themselves.

Any router finishes an announced key, as the balancer does for a dead router's `shardCollection`.

The `MinKey`s that lengthen a bound are **not encoded**, so no encoded bound changes, which the switch asserts. Groups may therefore switch in any order.
While they differ every key has the same owner under both, and a stale router is turned away as after any other change.

A receipt's home is worked out by the longest key, present or earlier, that the filter gives whole, and otherwise by the first. That is where any earlier copy went,
and receipts follow their keys. An insert whose new `_id` is now in the key does likewise. An `updateMany` reads its documents' longer names at the time when it found them,
when no two shared a shorter one. In a transaction it gets a write conflict instead. Racing upserts that give the first key still make one document: they queue at a lock made from its values.

## Options

None was built but the last, so they have no figures.

| Option | Why not |
|---|---|
| Keep the listing by the old key, and filter | Moving a hundredth of the large customer reads all of it, and samples come in no order. That is the very case that the command is for |
| Keep the old key as a document's identity | Two groups could each accept one `_id` under one old key, and a move would bring them together |
| Build a second listing before the switch | It saves a scan, but needs a new row to say which listing is which. A former owner and a vouched disk would still need the sweep |
| Trust the index's multikey flag, as MongoDB does | It needs a new message, and refuses a collection whose arrays have all been mended |
| Pass every owner's receipts to every other, in place of remembering the old key | Writes would have to pause between the two keys |
| **Check, switch, and list by the sweep that a vouched group already uses** | Chosen: no new message or row, and one new field in the catalog. It reads the collection twice |

## What it costs

One customer's documents in one group, beside one writer, on a quick build and a crowded machine. Each is a single run.

| Pace of the listing | Documents | Check | Listing | Slowest write meanwhile |
|---|---|---|---|---|
| A sweep's, for which nobody waits | 400,000 of 0.5 KB | 166 s for both | | 46 ms |
| An index build's | 100,000 of 1.5 KB | 16 s | 5 s | 44 ms |

The check goes at the pace of `shardCollection`'s listing, and rests twice as long as each step took. In the second run the balancer had spread the customer over three groups 4 s later.
An update by the old key and `_id` then took 11 ms at the median, against 5 ms before, since it must search.

## What is refused

- A time series (238). Nothing is known to break, but its sorted `metaField` has not been tried with a longer key.
- A unique or `prepareUnique` index that begins with the old key and not the new (72, as in MongoDB). An index spans groups for its whole life or never.
  Made again after the refinement it spans groups, which MongoDB cannot offer, but nothing is unique in between.

## Wrong guesses

- The first plan appended `MinKey` to encoded bounds. A receipt's home and a name in flight are keys of the old length, and would have fallen into the range before.
- An orphan or an old version may have an array in a new field. Its key was empty, which would have shown it in a backup of the first range's group. An array now counts as `MinKey` in a stored version.
- Racing upserts by the old key were left as on MongoDB, where each may insert. `tests/test_pairs.py` then found 48 and 86 wrong documents in two cases,
  since the manual promises one document, and programs rest on that.
