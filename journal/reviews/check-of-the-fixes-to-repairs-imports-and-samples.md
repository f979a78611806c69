# A check of the fixes to repairs, migrations, imports and collated lists

*2027-01-09 · backups · record*

An independent check read 2db754cf..2b91962b, and ran 2b91962b beside 2db754cf and 0.3.0. This page is model-written.

## Finds

Each has a script that showed it at least twice, and that passes with its trigger left out. The first four are regressions of these changes.

| Script | Since | What happens |
|---|---|---|
| `copy_in_sharded_mongodb_loses_the_index_of_a_hashed_id` | e17ee29f | Waybill lists no index for a hashed `_id`, so `migrate` and `import` drop MongoDB's. They exit 0, and MongoDB's `moveChunk` then fails |
| `migration_to_mongodb_waits_for_ever_without_the_right_to_list_operations` | be3ba1c5 | If the user lacks `inprog`, a cut-over to a lone MongoDB after an earlier run waits, and retries the refusal without end |
| `import_drop_of_a_time_series_stops_half_way_without_the_right_to_collmod` | 08e8d6f7 | With `readWrite`, the role that the manual names, the measurements are replaced, and then `collMod` is refused |
| `best_scores_fail_beside_long_texts_under_a_collation` | b97648d5 | `$maxN`, `$minN` and `$sortArray` now pay for texts that no comparison reads, and fail with 146 |
| `import_mistakes_another_index_for_that_of_a_hashed_key` | Earlier | Two rare indexes make an import fail to shard, or bring back a dropped index |

## What held

- **A forgotten group.** Statuses and repeated commits were `OutcomeUnknown` on both routers, and right once `addShard` was repeated. A removed group held up no status after a vouching.
- **Repairs.** In nine histories of restores, copies, renames and drops before a loss, no transaction that was visibly in part was `committed` after the repair. One of them, a swap of names, could not have shown it; see the leads.
- **An archive** with its two later bases damaged gave the right documents and indexes, across `$out`, renames, a restored copy and a capped collection.
- **`import --drop`** into MongoDB, with all rights, gave the dump's options and indexes for 64 pairs of bucketings, with mixed lifetimes. It made new views from a mongodump archive.
- **A cut-over** whose `dropIndexes` got no answer exited 1, as it should.
- **Pipelines in a transaction.** Twelve shapes, through views, nested joins and `$facet`, showed no later write by `update`, `findAndModify` or `bulkWrite`. Runs meant to advance the snapshot got a write conflict in both builds, and so proved nothing about that.
- **Array filters.** 1,500 random updates gave the same result or error in a time series as in a plain collection.
- **Collated sorts.** 150 random lists with ties and mixed types gave the same answers in both builds.
- **Samples and long scans.** Five shapes of key were sampled evenly in memory and after a restart. After deletes no twentieth was missed, though shares ran from 0.4 to 1.6 of the fair one.
  During 11,647 transfers and 12 kills or pauses of primaries, 1,049 totals were exact, and as many samples had no repeats.

One run lost its connection when it began a used number again while a group was forgotten. Its repeat got error 117. The router hangs up on purpose for `HostUnreachable`, which is the likely cause, but that was not confirmed.

## Changes to existing tests, by reading

- **3fc51413 is as strict.** It leaves out only `ListExpired`, which only the sweep of receipts sends. The limits are unchanged.
- **60067235 is slightly looser than it need be.** Its excuse is proved by asking MongoDB again, which is sound. But it sorts the names under every path of the `$match`, and not only the `metaField`.
  So a bug that sorted a filter on an ordinary field would be excused. It should sort only paths within the `metaField`. The changes to shrinking hide no disagreement.
- The script `stopped_migrations_late_definitions_land_in_mongodb` changed only in its docstring. The other changes to test files add cases or imports.

## Leads

- `$sample` is very uneven, in both builds, where keys are prefixes of one another 100 or 200 deep: some twentieths were never drawn in 4,000 picks.
- If two restored collections swap names, a repair with `--collection` goes by name, gives no warning, and leaves the status `committed`. The run used equal `_id`s, so it did not show whether a write was missing.
- With `--collection`, a restored and renamed collection is left out without the warning that the manual describes. The status is rightly unknown.
- By reading, after a restore through a router of 0.3.0, every later collection counts as a possible copy until the next restore. That errs towards `OutcomeUnknown`, and keeps the group's deletions held.
- By reading, a migration that resumes within one process forgets that its note must be kept.
- Not run: 9e8ff49b and 6db66519 with a router of 0.3.0, 85ad4efb's race, c23f0107, and the wait for a stopped run behind `mongos`.
