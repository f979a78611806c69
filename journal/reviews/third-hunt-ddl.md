# A hunt in the catalog, in routes and in reads

*2027-01-05 · testing · record*

The changes since 59a52e3 were read for a cache or a shortcut that could give a stale answer.

A throwaway test also ran about 30 kinds of command at random on the router's harness, up to six at once over four names: writes, late retries, transactions, snapshots, joins,
backups, drops, renames, views, `$out`, validators, unique and global indexes, sharding, moves and removals. Meanwhile primaries were lost, the catalog's most often, routers were
paused and restarted, clocks disagreed, and requests and replies were delayed and requests repeated. It looked for one order of a sequential model that explained every answer.
Over 8,000 runs had up to 150 commands each; the later ones had more kinds. It had no twins, `updateMany`, `$merge`, expiry or vouching. It has since [been extended, and kept](../decisions/randomised-orders.md).

## Found

Most are two reads, made at different moments and shown as one.

- [A drop was seen before a transaction whose write it took](../bugs/catalog/bug-drop-seen-before-a-write-that-it-took.md).
- [A view was read by a definition that no longer held](../bugs/catalog/bug-view-read-by-an-earlier-definition.md).
- [A removed donor seemed to have kept its range](../bugs/sharding/bug-removed-donor-seems-to-keep-its-range.md).
- [A listing missed a new collection, or showed a name twice](../bugs/catalog/bug-listing-misses-a-new-collection.md).
- [`collStats` read each group at its own time](../bugs/queries/bug-coll-stats-reads-each-group-at-its-own-time.md). `dbStats` and large collections were [fixed later](../bugs/queries/bug-db_stats_counts_half_of_a_transaction.md).
- [An insert was refused for the shard key of a dropped collection](../bugs/sharding/bug-insert-refused-for-a-dropped-shard-key.md).

## Dismissed

- *A copy outlives a rename there and back.* Each rename raises the version, so the owners call the copy stale.
- *A donor's choice is taken for the catalog's entry, as the base of a change.* No stored entry has both its version and its revision.
- *A choice brings back a global index's earlier phase.* Groups go by versions, so it is as safe as any stale route.
- *A sponsor is renewed while its view is changed.* The change then fails to store, and drops the new token too.
- *A removed group says that a used provisional collection was dropped.* The entry was confirmed before the group could leave, so the drop is not stored.
- *A removed donor's stand-in agrees that a collection is empty, or that an index is built.* Nobody is told until the entry has been stored, and by then it has changed.
- *`drop` returns while a transaction's new collection is unused, and that then commits.* The drop came first.
- *A creation slips between `dropDatabase`'s last look and its end.* It is then after the drop's moment, or another round takes it.
- *A backup shows a drop or a rename that groups have yet to hear of.* The command is decided and has not been answered, and every write that the backup lacks for it is one that the command removes.
- *A join's trial run skips a probe by a stale route.* A group that answered under that route owned the key then, and a donor that has not answered is still awaited.
- *A stranded scan repeats or skips a page.* Its bookmarks move only once every page of the round has come.
- *A filter that the cache has let go is taken for none.* Every use can fail, and the planner's only passes the index over.
- *Past moves are forgotten without a third group's knowing.* The router refuses the earlier time, and the third group's own documents are right for it.
- *A closed keeper answers a stale router.* It refuses lookups.
- *Something relies on a link's order.* With up to 30% of requests and replies held back, no answer was wrong.
- *A move never ends.* Four times one ran for 90 s, amid faults that came several times a second without a break. In the one that was traced, elections kept cutting it short.
