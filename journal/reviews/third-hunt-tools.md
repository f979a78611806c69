# A third hunt: the tools

*2027-01-05 · testing · record*

Where backup, restore, import and export meet this round's other changes.

## Found

- [Twins, and a shard key that no longer works](../bugs/backups/bug-first-release-backup-refused-whole.md#twins-and-a-shard-key-that-no-longer-works)
- [Many partial indexes made a backup unrestorable](../bugs/backups/bug-many-partial-indexes-spoil-a-backup.md)
- [A backup held the collection of a transaction that it did not hold](../bugs/backups/bug-backup-holds-an-uncommitted-collection.md)
- [An import dropped a collection that it could not make again](../bugs/backups/bug-import-drops-what-it-cannot-make.md)
- What remained of [the TTL of a shard key](../bugs/backups/bug-import_loses_the_ttl_of_a_shard_key.md), and of [writes that MongoDB refuses](../bugs/queries/bug-writes-that-mongodb-refuses.md)

## Dismissed

| Suspicion | Why not | How |
|---|---|---|
| A group's copy of a route lets a replay through | [It carries the count](../bugs/backups/bug-restored_transaction_commits_again.md) | Test |
| An `_id` of the first release is too costly now | The longest and costliest is restored | Test |
| The new limits on a database's users and definitions stop a restore, whose staging database holds everything | The role `restore` is exempt from both, and a user's own limits are as at 59a52e3 | Read |
| A partial index now takes the right to read | `restore` has it | Read |
| A restore that sets documents aside cannot be resumed | Stopped at each of eight steps of publishing, it carried on | Staged |
| Long keys, which are stored hashed, or twins on them, differ after a round trip | Unique, multikey and shard keys of 9 to 20 KB came back, through three generations of backups | Staged |
| A backup during a rename has the collection twice, or not at all | The source is left out only while the target is arriving, and is gone before that is ready | Read |
| A backup during `$out` has half its collection | The mark is cleared by the very entry that decides the rename | Read |
| A backup during `dropDatabase` has half a database | It can, as a reader can see one, which the guarantees say. That drop was not yet acknowledged | Read |
| A backup during `collMod`, sharding or an index build has rules that its documents break | Groups follow a looser rule only at a time after the catalog's entry, and the catalog lists a stricter one only once it is built | Read; two more seeds of the random test |
| A view's sponsor, a claim or a fence is missed by a backup, or restored | The listing reads views from their entries, and a restore makes them anew. The rest belongs to one cluster, and outcomes stand in for it | Read |
| A lost group's successor gives a backup an empty part | `read_snapshot` fails unless the group was listed at that time | Read |
| A backup of a restored cluster loses the first one's outcomes | They are listed again, with the mark of a backup that had none | `test_outcomes_outlive_a_removed_group_and_two_restores` |
| Enough large validators stop every backup | Its listing goes to the router's disk past 8 MiB. The tool does hold all definitions in memory | Read |

## Backups during changes, staged

An independent check staged what the table had only read, on three groups.

| Load | Faults | Backups | Each was compared with |
|---|---|---|---|
| Eight clients, each with two databases: renames, `$out`, `collMod`, indexes, views, drops, `dropDatabase`, sharding, moves, and transactions that make collections | 90 kills of primaries and routers | Over 1,000 read, 48 restored | The states that its client saw, from the last acknowledged before the backup began to the last begun before it had its time |
| Four collections, renamed, indexed, copied, sharded and moved beneath 19,000 transfers | 79 kills and pauses, the catalog's too; six groups added and six drained | 357 read, 87 restored | Exactly one name, every document once, a constant sum, every transfer acknowledged before it began, and each in two collections or neither |

None failed, started again or lost anything. The only states between two commands were those that any reader can see, of a command not yet acknowledged: half of a `dropDatabase`, and
a `shardCollection` that had made its collection or its index and had no key yet.
