# A conversion is a state of its index

*2027-01-09 · indexes · current*

**Problem.** `collMod` with `unique: true` built an ordinary copy of the index, swapped the two names, and dropped the original. The copy had the
original's lifetime, and each step found the collection by name. Four scripts lost documents that way, starting with
[a longer lifetime that was undone](../bugs/indexes/bug-unique_conversion_undoes_a_longer_lifetime.md).

| Option | Why not, by reading; only the last was built |
|---|---|
| Keep the copy, and make every command change both | Each later command would have to remember it |
| Demand `prepareUnique` first, as MongoDB does, and have the router look for duplicates | It breaks callers that skip that step, and needs memory for every key |
| Have each group walk the index for equal neighbours | It needs a new request, so no conversion until an upgrade is finalised. It must also settle moves, orphans, restores and prepared transactions, which builds already do |
| A state of the index, from which a hidden *trial* is derived and built | Chosen |

**Design.** `IndexEntry::conversion` holds only the trial's id. The trial is derived at each use: unique, hidden, and with no lifetime. It counts as a
build, so it goes by the collection's id, holds up handovers and renames, and is finished by any router. One write of the entry ends it, and the index keeps its id,
options, cursors and global entries. It is stored as a building index with a mark. We first thought that this needed no gate, [wrongly](../bugs/indexes/bug-conversion_in_a_mixed_cluster_says_unique_and_is_not.md), so a conversion now waits for `finalize`.

**What an index that changes in place must mind.**
- A transaction that wrote before has no lock on its keys. So the index refuses new duplicates from the start of the conversion, when open writers are aborted.
- An earlier snapshot may hold duplicates, and a lookup by a unique key stops at one document. So that shortcut is kept from snapshots before `unique_since`, or before the primary's election.

**Copies that 0.3.0 left** reach a restored cluster through `createIndexes`, and may have lost their original. So they are known by their names, in `expiring_indexes`, and expire nothing.
They are not dropped unasked, since one may be all that keeps a key unique. A user's own TTL index with such a name stops expiring too, which loses nothing.

**Cost.** As before, one build's time and room. A `collMod` of an index now waits for that index's build, and for a sharding.
