# Changing a collection beside unrelated traffic

*2027-01-04 · transactions · current*

**Problem.** On 60 groups at peak, `shardCollection` of a new, empty collection took 9 to 40 s, against 0.6 at rest. Before
a group serves keys that another served, it must know the other's [receipts](late-copies.md). So the change copied every
live session of one group, some ten thousand, into each of the other 59, and each page waited for the slowest. None of
those sessions had touched the collection. Making a collection again after a drop, a rename and `addShard` did the same.

## Which sessions matter

A late copy is routed by its collection's *name*, so only the sessions that have written under that name matter.

1. *Note for each group whether a name has had any retryable write.* It costs nothing for each write, and mends the new
   collection. But one write to a name brings back every session, so the second run of a nightly import is as slow as ever.
2. *Keep a list of names in each session's row.* Exact, but that row is rewritten by every write, and an application with
   fifty collections would pay for all fifty each time.
3. *Keep a Bloom filter of 128 bits there.* At most 19 bytes a write, whatever the application does.

**Chosen: 3**; the others were weighed, not built. With one hash for all sessions, a false match would hit them all at once,
since an application's sessions use the same names, and some new names would be slow for no visible reason. So the session's id
is part of the hash. A session that has used hundreds of names matches everything until it falls idle, which is the old cost.

The group still reads each live session's row, 2,000 at a time, but copies only the matches. Groups that must be asked are
asked at once. In `a_change_to_a_collection_passes_on_only_the_sessions_that_wrote_to_it`, 300 sessions are live, and sharding
another collection, dropping it and sharding it again copies fewer than ten. Range moves mostly send every session that is news
to their recipient, since one copy then serves all the collections that follow.

With 60 groups on one overloaded machine, at 500 writes a second, a drop and `shardCollection` together took 0.2 to 0.7 s. [Later runs](growing-at-the-peak.md#changing-another-collection)
timed it under load on separate machines.

## What piled up

**Dropped collections** left a bit each in their groups, for good, and a whole definition in any group that had given its last
range away before the drop. A group could forget old bits if it knew that *every* old id is dead but a listed few. The
difficulty is a router that has drawn an id and paused: the list would rule out a collection that is yet to be stored. A time
limit would rest on clocks. But a collection is stored over an entry that was read before its id was drawn, and the catalog
already deletes such entries after an hour. So a router notes the last id, then lists the unused entries, and once it has deleted
those, no earlier id can ever be stored. It then sends the groups the survivors. What they keep follows the live collections,
unless the catalog [has been vouched for](../bugs/lost-groups/bug-vouched-catalog-reuses-collection-ids.md#independent-check).

**Marks.** A replacement member's folder is now cleared with its cluster's other marks, or once its own data has been deleted.

**Fences stay, and we do not see how they could go.** Status promises that an ID once called aborted never commits, even one
that has not begun, in a group that does not exist yet. Something must remember that ID for as long as the promise holds.
Expiring it by age would weaken the promise, and having new groups ask an elder about each new session would make them wait
for its elections. A fence is one more copy of the record that every group already keeps for that answer, and an application
that passes its recovery token makes none.

We looked again, at three ways to reap them, and none is sound and worthwhile:

1. *Keep only each session's highest.* A client may ask about a number that it has not reached. New groups would then refuse
   all its transactions up to there.
2. *Reap a fence once its session has moved on, and stop late copies by their cluster time*, as for retryable writes. That holds for a
   driver, but the promise is made to anyone who reuses the ID.
3. *Have a new group copy an elder's ledger, and keep no fences.* That is sound. But the ledger has a row for every session there has ever
   been, so adding a group would take longer every year, to save one copy of a record that every group keeps anyway.

What we did is pack them: a fence is now one bit, in a document for each 64 of a session's numbers. So they grow as the ledgers do,
and not with each question.
