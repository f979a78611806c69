# A check of the last fixes to statuses, time series, collated lists, migrations, replacements and drains

*2027-01-09 · retries · record*

An independent check of 2db754cf, on 2027-01-09, with the programs unchanged and 0.3.0 for comparison. It is model-written. The machine's load average was 58 to 72.

It read 7bd8288d, 83052937, c7a1142d, 93eacdb5, 5c6314f2, cac25701, 02c57c88, 8c488c0b, f3d8df92, 837a3f2d, 88d8e753, 4a49567e, 772bda4f and 63e7987c.

## Finds

Each has a script of its name, which showed it at least twice, and a control that passed.

| Script | What happens | In 0.3.0 |
|---|---|---|
| `backup_that_overlaps_a_restore_calls_an_absent_transaction_committed` | Inherited outcomes are still listed at the present, so a backup takes those of a restore that came after its time | No |
| `restore_drops_a_collection_that_it_had_listed_as_a_view` | `drop_if_view` lists and then drops, so it erases a newer collection's commit, which stays `committed` | No |
| `partial_restore_through_an_old_router_makes_the_backups_commits_unknown` | Since f3d8df92 the tool relies on `spared`, which an old router ignores | No |
| `series_imported_through_an_old_router_stops_sorting_for_good` | The tool leaves out `keepMetaOrder: false` if the router does not know it | It sorts nothing |
| `migration_to_mongodb_copies_nothing_under_a_compound_index` | The bound of 88d8e753 does not bound the keys' size, and all transactions stall | No |
| `sorting_an_array_of_four_thousand_ids_fails_in_a_spanish_collection` | `$push` with `$sort`, and `$sortArray`, get 146 | No |
| `long_list_cannot_be_sought_in_a_long_array_in_a_spanish_collection` | `$in`, `$pullAll` and `$addToSet` get 146 at under half the size that 0.3.0 took | No |
| `going_back_to_just_before_a_restore_leaves_old_commits_unknown` | `--to-time` keeps marks of erasure from after its time | Yes |
| `quiet_router_leaves_while_streaming_drivers_still_choose_it` | An `updateMany` that meets the exit gets a network error. It depends on timing | Yes |
| `series_array_filter_that_serves_two_fields_is_left_unsorted` | An update erases the item that it meant to spare. The use is unusual | No |

## What held

- **Load.** One run of the earlier recorded check, with its judge unchanged: 100 s, two groups, ten faults (kills, a pause, cuts, a step-down, a replacement, a rolling restart). It judged 38,844 acknowledged requests, and all held.
- **Losses.** Seven transactions went through a loss, the successor's removal, restarted routers, a repair, and six restores. No backup called a partial one `committed`. Nor did an archive across a loss.
- **Time series.** 42 kinds of read and write gave the same results in a sorted series as in one that keeps its order, unsharded, ranged and hashed, but for the find. Three of them were refused alike in both.
  Both kinds kept their mark through a restore, an archive, and a migration that met their `create` events. mongorestore loaded their export. No event showed the mark.
- **Collated lists.** `$in`, `$nin`, `$or`, the set operators and `$lookup` took 16,000 IDs, which is as many as 0.3.0 or more. Sorted texts of 300 letters failed at 12,000, which 0.3.0 took; the journal gives that cost.
- **Replacements.** A lost group formed again after five orders of two to four replacements with old lists. It then bore the loss of each disk in turn.
- **Migration.** 4,000 documents of 50 kB with no index were copied.
- **Drains.** One Java application got no error at eight moments around the exit, nor did 40 PyMongo clients in seven restarts. With 150 of those, three restarts of six gave errors, which led to the find.

## Inconclusive

- A migration under a plain index of 200 numbers a document stalled in two runs of four. One of the two may have overlapped a shortage of disk space.
- With keys of 500 letters, 0.3.0 did not finish in 90 s either, so the script uses 200.
- The machine's disk was nearly full for a moment, which spoilt one migration and one drain. Both were run again.
- cac25701 was only read, apart from ordinary inserts and its own script, which passes. So does that of 837a3f2d.

## The changed tests

- **7c7a7b4c. The difference is true, but the generator does not allow for it, and it is only half documented.** MongoDB finds nothing for `{site, bay}` where it stored `{bay, site}`, and Waybill finds the measurements.
  The recorded case is as strict as any that `differs`, though it now demands only some other answer. `known.py` has no such reason, and the `sensors` family still gives a filter's names in any order:
  13 of its first 100 cases with seed 1 were unexplained, with shrinking off. With it on, the run crashes at the first, since `shrink` removes the time field and the insert fails. So `make differential` cannot pass with `--family sensors`.
  That was seen by calling its `run` on a throwaway cluster. docs/compatibility.md says that filters are sorted, but in a point that begins "As in MongoDB". No page says that MongoDB differs.
- **The replica's walks (d2aa8dce). As strict for safety, and a little looser for recovery, outside the promises.** A walk may now vouch three times in place of once, the last perhaps for a lost disk.
  That happens only with four voters and two lost disks, where four bear one. The checker still runs at every turn, so no write may be lost. Seeds, steps and limits are unchanged.
  The walks are new since 9fbb3a5f. The changes to `chaos.rs` and `harness.rs` alter no existing test.
- **`group_incarnations.rs`. As strict.** The new counts (12, 13 and 11) follow from adoption, and are still exact and the same for every router. The balancer's three tests hold adoption up, so they still meet a forgotten collection, and now also check that it returns.
  The two renamed tests no longer cover a collection that stays forgotten, as one does if its owner's `addShard` was forgotten too.
- **`losses.rs`. Stricter.** An expected failure must now pass, and three tests are new. The second `restock` had to go, since the collection is adopted with its document; the assertions are unchanged.
- **New `timing` marks. Both are justified.** `filtered_streams_share_no_work_with_logins` compares CPU times, and `a_users_filtered_stream_drops_an_event_without_a_copy_of_its_own` guards the fix without timing.
  `large_transaction_deposes_its_primary_on_two_crowded_cores` is open, and depends on the scheduler. With `alone` and `slow`, `make test` does not run it. No script that was listed before gained the mark.

## Leads

- `create` with `keepMetaOrder: false` succeeds on an existing series that keeps its order. So a plain `import` of a sorted export into one exits 0, and its writer's filter missed the imported measurement.
- An archive's segments list inherited outcomes as a backup does, so the first find may reach `--to-time` too.
- A query with over 11,000 IDs beside a partial index that lists as many is refused, by the journal, and is not in the known issues.
