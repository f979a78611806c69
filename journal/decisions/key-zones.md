# Key zones: keeping a range's documents, and their values, in chosen groups

*2027-01-08 · sharding · current*

Of 80,000 EU documents that had been placed by hand, half had moved away within a minute. Nothing told the balancer that their place mattered.
The options below were weighed by reading the code. Only the chosen ones were built.

**Ranges are in the collection's entry, and membership in the group's.** A table of its own, like MongoDB's `config.tags`, would need a second write in each
rename, and a protocol against moves. In the entry, one compare-and-set changes a range and calls off its moves. The price is that a range
set before sharding creates the collection. Membership uses the pattern of `balancerStop`: each side writes, and then reads the other's. A move
already listed the groups before it sent anything, so that check costs no request.

**Each zone is evened out by itself.** Comparing groups' totals, which are free, fails in the commonest layout: an EU group is far fuller
than the rest, and its only movable ranges are empty, so the collection is uneven for ever. Evening only among groups with the same zones never spreads the unzoned keys.
So a zone's sizes are surveyed, and given to the existing planner, to which a group outside the zone is one that is leaving. A survey reads the collection's
listing. It is repeated after each round of moves, and when a group's share changes by an eighth. Busy groups are not spared in such a collection.

**Values had four other ways out.**

| Way | Chosen | Rejected |
|---|---|---|
| Global indexes hash entries over all the owners | None for a collection with zones | Index shards for each zone: a new stored format, and every lookup asks every zone |
| A move, a join or a removal passes on all of a group's receipts, with `findAndModify`'s documents | The router blanks their values, unless the recipient is in every zone that the donor has ever been in. A retry that meets a blank asks the zones' groups for the original | Dropping them runs a retry twice. Blanking only a zone's needs the key in each receipt |
| A write without the shard key leaves its receipt in a group chosen by its session | Blanked there, and stored whole beside the document by the same commit | A home inside the zone: copies must agree on the home before they know the document |
| A removed group's changes go to the catalog | Each goes to another group of its document's zone. Only with none is it left behind | Always leaving them behind, which was built first, and ended every stream that was behind |

The third was not on the first list, and turned up in reading `write/search.rs`. "Has ever been in" is there because the usual way to retire a group
is to take it out of its zone first.

At first a blanked receipt always gave its retry an error. That would have touched every collection that shares a zone's group, so the
router now fetches the original. [An independent check](../reviews/key-zones.md) closed the cases in which there was none to fetch.

**A group knows how many zones it has been in.** At first a router read the list of groups for each page of receipts that had values, in any cluster, because a cached list
could miss an `addShardToZone`. Now each page carries that count, and the catalog is read only when it is higher than the router has accounted for: never, without zones.

**Against MongoDB 8.3**, about 30 commands, good and bad, corrected three guesses: two error codes, and the name `enableBalancing`. Waybill still differs in that it refuses an
empty zone name, extends a range that was set before sharding to a longer key, and gives other codes for empty bounds and for configuring a missing collection.

**Tests.** `sim/src/key_zones.rs` marks the zone's documents with a string, moves and drains among faults, and searches every other store for it.
Each of its five sabotage switches is caught.
On real processes, a zone of two groups was given 40,000 of 80,000 documents, beside eight clients' `findAndModify`s, and one of its primaries was killed. All were in place and even after 10 s
on a shared machine. Its other group was then removed. All 18,402 increments applied once, with no error.
