# Global indexes that only choose groups

*2027-01-04 · indexes · current*

**Problem.** With collections sharded by `_id`, one read in six of the main job lacks the shard key. Each asked all 60 groups,
so every primary served every one, and 70,000 writes a second fell to 26,700. Our generator had hidden this by sharding by
customer; see [honest generators](../measurements/honest-generators.md).

**The paper design** kept an entry for each document in a hidden, sharded collection. A read would fetch the documents that the
entries named and test each. Dead entries would be cleaned one at a time, with proofs that expire so that cleaning could not race a
late write. We kept its two rules: the entry is written first and the document commits above it, and each value has two keepers ([now three](lost-keepers.md)).
We changed the rest, for these reasons. None of the alternatives here was built; [the one real trade-off](written-first-or-together.md) was.

## An entry chooses a group, not a document

Fetching by entry is a second query engine. It has to remove duplicates, merge in a transaction's own writes, keep a cursor in
the index, and do something else for counts, `distinct` and partial pipelines. And it reads the same groups anyway.

So an entry is just an index key and a shard key, and the lookup only shortens the list of groups that the ordinary query goes to.
Everything after that is the code that was already tested. A stale entry costs a request and cannot change an answer.

A page needs one more idea. Its first 22 entries name some groups, and the first entry *not* read is a boundary: any document before it is in
one of those groups. The groups are told to stop there. If they find a full page it is the right one, and they have read
no more documents than are returned. If not, a short page is tried once with more entries, and then every group is asked. A router remembers
such a miss for a second, since the values that miss are the dominant ones, which are asked for most.

**Time was the subtle part.** Keepers and groups each pick a fresh time. The read settles on the latest change that any group
examined, and if that is later than the lookup, the keepers are asked again at that time. Our first sketch took the router's clock afresh for
the second step. That is always later than the lookup, so every query would have asked twice.

## Rebuild, in place of cleaning and moving

A hidden collection would have given us moves for nothing, but not two *different* keepers for each value: the balancer could put both in
one group, and one election would then stop inserts everywhere. So the keepers are a plain list in the collection's definition, and
a value's two are neighbours in it.

That left three jobs: building, changing keepers, and removing dead entries. One mechanism does all three. A new *generation* is filled from a
snapshot while writers post to both, and then the old one is dropped as a range of keys. Since an entry is never removed, a proof
never expires, a late copy of a posting is harmless, and the races between cleaning and writing that the paper listed do not exist. Cleaning
waits until half the entries are stale, so it costs about two reads and two postings for each death.

At first, removing one group therefore read the whole collection, once for each global index. Now a generation that only changes its keepers
copies its predecessor's entries, which are tens of bytes where the documents are thousands.

That still copied every keeper's entries; it now copies [only those of the one that leaves](growing-at-the-peak.md#removing-a-keeper).

A fill used to begin again if its router died. It now reads in `_id` order and records its place in the catalog. Its successor need not use the
same snapshot: a key that a document holds at the later time was either held at the earlier one, or was posted by its writer. A copy of entries still begins again.

## Updates find out by being refused

A router knows an insert's keys, but not an update's. The group runs the statement, and if it would gain a key that was not posted, does
nothing and names the entries; it also looks ahead in the batch. An update with `$currentDate` needs a different entry each time and
would never finish, so after two refusals it runs as a transaction, where the statement holds its lock and is posted afterwards.

## Counting what an index saves

An index is withdrawn when 20 requests for each changed key outweigh the requests that its reads save. We first counted every lookup and
every group's read as a saving. On 60 groups at peak, the index on the depot's scans then stayed global: its newest entries were stale, so each page
took two tries and then asked every group, and all of that was counted in its favour. Now only a query's first lookup counts. That index goes about
1.3 s into the run.

| 70,000 writes a second, `--wide`, one run each | Depot's index global | Withdrawn |
|---|--:|--:|
| Servers' cores | 63.5, without one router | 58.8 |
| A depot's page, median ms | 216 | 67 |
| A small update, median ms | 36 | 13 |

The second build also had kept pages and locking reads, so not all of the difference is this.

## Arrays

A plan for an index that may hold arrays has looser bounds and gives no order, and only groups know whether it does. Rather than
plan every lookup that way, a document with an array posts a mark to the keepers of its values. A keeper with a mark stops answering, and the index is withdrawn.
A document that changed from `1` to `[1]` gains no local entry, so postings are compared on the documents and not taken from the local index's changes.

## Sightings stay

They still serve `findOne` by `_id` under another shard key, clusters of 8 to 15 groups, and indexes that are not global. They take two requests
to a global lookup's three, and do not wait for a keeper's election. So they are tried first, and a miss now goes to the global index.
