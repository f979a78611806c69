# A check of the last changes to refills, collated lists, views and tools

*2027-01-09 · limits · record*

An independent check of commit 481c09dc, 2027-01-09. It covers 693537af, cc648b49, 85cf386b, aa8b93df, 9c1b4f5c, 68504be6, dcfb07a1 and e3ea058d.

## Finds

Each repeated, and passes its control.

| Script | Kind | New? |
|---|---|---|
| `vouched_group_deletes_the_last_copies_of_a_range_that_came_back` | Lost data, after a vouching | Since 693537af. Nothing is set aside before the sweep |
| `one_key_that_moves_back_costs_a_vouched_group_the_whole_range` | Lost data, after a vouching | No. It was an earlier check's lead |
| `view_that_adds_a_constant_to_its_series_misses_it` | Wrong answer, with no fault | The nested form since 9c1b4f5c. 0.3.0 has no form of it |
| `records_of_several_shapes_cannot_be_sorted_under_a_collation` | Error 146, with no fault | Since 85cf386b. 0.3.0 answers |
| `refill_loses_a_unique_index_to_the_documents_that_it_replaces` | A needless drop, after a vouching | No |

## What held

- 30 vouchings of one cluster, each after random moves, replacements and index builds in up to ten collections, with ordinary moves between.
  Documents matched a model, and every index, count, `validate` and backup was right. Only whole chunks moved.
- One refill of 100,000 documents with two new indexes, while the group's primary and the routers were killed just after the vouching.
- 343 moves to and from a group that had been vouched for, beside index builds, transactions and members that went down. No request failed, and none took over 0.4 s.
- Refills beneath a later unique shard key, `2dsphere` index, validator, `prepareUnique` or conversion to unique. A backup then succeeded.
- `import --drop` of three time series with other options into MongoDB, with and without the right to `collMod`.
- `migrate` names the role that it lacks. aa8b93df and 68504be6 were read, and only the latter's open script was run.

Two first runs of the first find were inconclusive: the script left a chunk in the group to be removed.

## Verdicts

**The replaced test** is right, and stricter. The old one asserted that stale copies are shown. The new one keeps its checks of the sweep and the count, and adds exact IDs,
a deletion, a later index and the refilled case. But its unrefilled case accepts that the range is gone, and asks for no copy to be set aside. That is the first find.

**The excuse for a series' filter** is narrow enough for what the generators make: only paths in the `metaField`, only plain equalities, and only if MongoDB gives Waybill's answer to the sorted filter.
It should also require that sorting changed something (compare by `dumps`, since dictionaries ignore order). As it is, any series' case is asked again, and excused if MongoDB's second answer happens to agree.

**Open scripts with no `timing` mark.** All 16 showed on a shared machine. The four that depend most on time were repeated on cores crowded with busy loops.

- `cut_off_router_fails_nodes_transactions` is **not certain, and should be marked `timing`**. It is a race in the driver. It showed in all 36 runs, but between 1 and 13 of 20 workers failed: one in two runs, and two in four.
- `transactions_upserts_of_one_id_race_under_the_commands_collation` showed in 3 of 3, but is ordered by sleeps. A stall of 0.5 s in the first thread, or 1 s in the second, gives OK. Events would make it certain.
- `second_router_of_a_rolling_restart_fails_a_polling_driver` showed in 5 of 5. By reading, it hides only if the first router is down for some 6 s. That is safe enough.
- `short_outage_ends_a_polling_drivers_stream` showed in 4 of 4, by its load-balanced half alone. That is safe enough.
- The other twelve do not rest on a race, by reading.

Three docstrings are out of date: that of `short_outage_ends_a_polling_drivers_stream`; that of `migration_to_mongodb_waits_for_ever_without_the_right_to_list_operations`, which now exits 1 at once;
and that of `import_mistakes_another_index_for_that_of_a_hashed_key`, which names a function that has gone.

## Leads

- A refill beside a prepared transaction, or with a donor that runs out of room half way.
- `await_forgotten_returns` with a sweep that waits for a lock, in a group that is not yet serving.
- A vouching of both the donor and the recipient, or of the catalog too.
