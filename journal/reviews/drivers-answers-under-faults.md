# Checking drivers' answers against MongoDB, under faults and through an upgrade

*2027-01-09 · queries · record*

An independent check of the build of format 31, on real processes, with MongoDB 8.3 as the reference. The kinds are model-labelled.
The machine's load was 30 to 100 on 32 cores. The runs under faults found nothing. One find came from random commands, and the rest from reading and probes.

## Found

Each script showed its bug at least three times, and its control said OK. Only the first does not show every time.

| Kind | Script | What happens |
|---|---|---|
| Stops a server | `long_list_in_a_later_match_deposes_a_primary` | One read with a list of 550,000 values. It showed in 7 runs of 12, and was not tried on an idle machine |
| Stops a server | `update_by_a_long_list_freezes_a_router` | Other clients wait 3 s, nearly all of it processor time |
| Wrong answer | `deletion_after_an_upgrade_leaves_index_entries_behind` | A deleted document keeps its unique key, if its collated text now costs too much. `validate` sees nothing |
| Wrong answer | `duplicate_key_error_names_a_free_value` | On an array, `keyValue` is the first item, and not the one that clashed |
| Wrong answer | `transactions_cursor_gives_a_document_again` | 101 of 300 are updated twice. MongoDB does the same, so this rests on the manual's words |
| Wrong answer | `top_ranks_by_a_path_through_an_array_unlike_sort` | MongoDB's older engine agrees with Waybill |
| Wrong answer | `distinct_reads_a_padded_name_as_a_position` | `01` is taken for 1 |
| Hang | `filtered_stream_that_is_behind_never_resumes` | With `updateLookup` and `timeoutMS`. This stages a listed lead |
| Hang | `lookup_of_an_undefined_shard_key_ends_a_stream_for_good` | Error 2 at each resumption |
| Other | `cut_off_router_holds_a_stream_for_its_whole_wait` | The earlier fix looks only when the wait has ended |
| Other | `merge_cannot_insert_a_name_that_ends_in_a_dot` | It stops at 999 of 5,000, with an error. 0.3.0 fails too |
| Other | `ordinary_filter_fails_on_a_long_list_of_decimals` | Error 146, from about 120,000. So in 0.3.0 |
| Other | `collated_distinct_is_refused_well_under_its_limit` | At 12 MB |
| Other | `statistics_in_a_union_are_called_a_mistake` | 40602, and not 238 |
| Other | `join_refuses_its_variable_where_a_constant_is_due` | In a nested `$documents`, or a window's `n` |

## What held

An episode gave Waybill and MongoDB the same random reads, writes, bulk writes and transactions, with a random shard key, indexes and moves. It compared every answer and the final data,
ran `validate`, and replayed a change stream against its pre-images and descriptions. 535 episodes agreed throughout.

| Episodes | Conditions |
|---|---|
| 117 | No fault, with up to 5,000 documents |
| 109 | Another client committed in the middle of each transaction, to move its snapshot |
| 61 | Capped collections, a default collation, keys of about 8 KiB, and extreme values |
| 64 | With logins, around a rolling upgrade from 0.3.0, a rollback, a second upgrade and `finalize`. A stream of the cluster gave the same 29,826 events live and replayed |
| 74 | 76 kills and pauses of primaries, and 913 move commands. 19 of them had no retries by the driver |
| 47 | A proxy sent each of 6,235 retryable writes twice, through either router, beside 39 faults |
| 63 | Moved snapshots, beside 153 faults and 2,073 move commands |

- The manual's cure for write skew held with 16 ways of reading, sharded or not, with and without faults.
- Under faults, 15,381 `bulkWrite`s across collections each applied once. No job was claimed twice, and a tailable cursor missed nothing beside racing upserts.
- Socket.IO used a `replica_set` router through those 39 faults and 7 restarts of that router. It delivered all 5,742 stored broadcasts, once and in order.
- Go's driver agreed with MongoDB with each compressor, in client bulk writes, and in decoding listings.
- Fifty commands under twenty roles were compared with MongoDB. Waybill allows more to `restore`, `backup` and the cluster's roles, and `$indexStats` to more roles. None of that gave a way to read by `find`.
- A view's reader got what its owner did in 117 queries.

## Runs that failed or showed nothing

- The first random runs stopped at two differences that are no bugs: MongoDB refuses `$unionWith` in a transaction, and the listed one in `nModified`.
- Nine later episodes stopped at the difference in `$top`. One stopped at error 462, overload, which was not looked into. One run ended at a transient abort that the checker did not yet retry.
- 37 of Socket.IO's 5,779 broadcasts were never stored. Its only router was being restarted, and the errors were not recorded.
- `Timestamp(0, 0)` was never filled alike by two routers, with a group's clocks 50 ms or 60 s ahead.
- The script of the frozen router passed once on 0.3.0, perhaps since its clients were on different threads. It now gives the router one thread.
- Six clients that each sent an `$in` of 200,000 ObjectIds timed out after 40 s. Six with as long a `$nin` held up a small write for 8 s. Neither had a control.

## Leads

- On the busiest machine, a plain `find` or `updateOne` with 300,000 ObjectIds deposed both groups' primaries, once each.
- A long `$in` is parsed and planned again for each of about 32 pages.
- `$unwind` is quadratic beside a large sibling field: 5 s for 20,000 items.
- 300 `arrayFilters` on 3,000 items get 146.
- A replacement that changes nothing reports `nModified: 1`, and makes no event. MongoDB makes one.
- `explain` of `$changeStream` gets 40602.
- The entries that a deletion leaves may also follow the dearer geometry.

## Not tried

Java, Spring, Parse and Celery. Streams across lost groups, vouched groups and full disks, which an earlier check had covered, were only read.
