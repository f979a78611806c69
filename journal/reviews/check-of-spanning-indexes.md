# An independent check of unique indexes that span groups, and of shared money

*2027-01-10 · indexes · record*

It covers [unique indexes across groups](../decisions/unique-across-groups.md), and increments that share with decimals and validators. No duplicate got in, no value stayed held,
no write was lost, and no query missed a document. It ran on real processes, through PyMongo and two routers, on one crowded machine. The scripts were not kept.

## What held

| Staged | Size |
|---|---|
| A recorded history of inserts, upserts, updates, swaps, new shard keys, deletions and aborts, with arrays and four types of number. Primaries were killed, paused and stepped down, routers killed and paused, ranges moved, and groups added and drained. With entries, without, and sharded under load; two runs had routers' clocks 0.8 s apart. It was checked for overlapping tenures, refusals with no holder, lost or repeated writes, and values missed or stuck | 6 runs, 124,000 acknowledged writes, 130,000 refusals, 295 moves, 28 drains, 155 faults |
| Values that always have one holder, passed between groups while others read, increment and try to take them, through kills and pauses. One run had moves. In the other, stale entries twice had the generation replaced | 57,000 passes, 222,000 reads, 134,000 attempts |
| Builds beside writes and moves: a duplicate that keeps changing groups, duplicates that arrive meanwhile, none at all, an empty collection, and a sharding at the same time | 671 builds, 28 kills |
| Writes and queries beside an unsharded MongoDB 8.3: 18 forms of index, and 60 values | 2,700 writes or transactions, 16,200 queries |
| A group lost under load, also with a router paused across it. A vouched group that missed entries, or the index. A vouched catalog that missed the index, its drop, or the sharding | Once each |
| Restores to a time and from `--since` backups taken beside writes, export and import, `$merge`, renames, `collMod`, zones added later, twins, a time series, old snapshots, and a deferred update across a build | Once each |
| A rolling upgrade from 0.4.0. Either router refuses the index and the sharding until `finalize`, and a `restore --drop` refuses before it has replaced the collection | Once |
| The way back to a sharded MongoDB. `migrate --check` names the index, and `import` reports it | Once |
| One decimal account under a validator, audited against its ledger, through kills, hand-overs and `collMod`. Nothing shared before `finalize`, and sharing began after it | 50,000 commits |

Two orders of events were only read, and are safe. A deposed index shard's tickets are beneath its ceiling, so beneath its successor's. And a deferred update that predates an index is refused for its version.

## The tests that the change edited

They are as strict, but `test_indexes.py` had the only plain check that sharding is refused for an index's sake. `test_spanning_indexes.py` now checks that of `prepareUnique`.
Two scripts that it did not edit had come to pass without testing much, and are mended:

- `refused_unique_index_raises_no_alert` said "the index was made". It now asks for `prepareUnique`.
- `sharding_beside_a_conversion_leaves_a_unique_index_with_duplicates` stopped at the first round in which both commands succeeded, which is now an ordinary outcome. It now checks every round.

Neither was run against a build that has its bug.

## Not shown

- No network was cut, and no disk was full. Pauses stood in for partitions.
- The first run of the account under faults sampled its shares only at the end, which showed nothing. The second sampled them before each fault.
- Two runs failed for the check's own mistakes: a build that lacked `--since`, and a misread output.
