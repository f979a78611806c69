# Plans are measured, and indexes remember what they have held

*2027-01-08 · queries · current*

Only the main job's queries had ever been timed. [A hundred other kinds](../../benchmarks/README.md#other-kinds-of-work) showed that wherever the planner lacked a plan, a query read its whole
collection, at several times MongoDB's cost for each document.

The figures here are from a machine that was shared with builds, at a load of 70 on 32 cores. They are good to about a factor of two. MongoDB was timed earlier, at a lighter load.
Against it, with one group and before scans ran on several cores, the geometric means were 0.99 for all kinds and 1.06 for reads. The targets are 0.5 and 0.7. The old build had 2.5 and 3.0 on a tenth of the data.

## What each change gained

Times are in ms, with one group. Each row is a kind that only that change touches. The old build was timed on a tenth of the data, so its times there understate the gain.

| Change | Kind | Before, 10,000 documents | After, 100,000 |
|---|---|--:|--:|
| Counts from the tally | `count_estimated` | 18.7 | 0.28 |
| Skipping scans | `distinct_indexed`; `latest_of_each` | 15.0; 49.9 | 0.36; 4.2 |
| Filters moved first | `view_by_id`; `match_after_group` | 24.3; 28.4 | 1.1; 0.71 |
| Sorts and limits moved first | `sort_after_project`; `lookup_then_page` | 21.8; 27.1 | 0.53; 6.3 |
| Bounds for negations | `not_in` | 36.0 | 5.2 |
| Arrays known by path | `page_of_array_value` | 8.1 | 0.67 |
| Merged scans | `page_of_in` | 3.8 | 0.93 |
| Seeking by later fields | `second_field_of_index` | 13.8 | 2.4 |
| A `$lookup`'s limit as a skipping scan | `lookup_latest` | 11.7 | 3.4 |
| `$graphLookup` by batches | `graph_up` | 43.4 | 5.0 |

The next four were added after those, and timed on 100,000 documents both before and after.

| Change | Kind | Before | After |
|---|---|--:|--:|
| Scanning keys, with documents from the cache | `scan_equality`; `count_unindexed` | 340; 552 | 191; 170 |
| Skipping within the group | `page_deep_skip` | 98 | 26 |
| Picking a sample by estimates | `sample` | 470 | 3.5 |
| One pass, and a pause that follows the load | `build_four_indexes` | 291 | 172 |

Splitting a scan, judging a row where it lies, and plans that read only an index were not timed by themselves. One router expired 17,000 documents a second from three groups, with their data in memory.

## The choices

Only the chosen design was built in each case. The others were judged on paper.

**Types are kept for each index, not for each entry.** A key does not tell 1 from 1.0. Type bytes in every entry would make an update that changes only a type, or the order of fields, rewrite
entries whose keys are the same, and a prepare record has no room to say so. `Contents` is one row for an index, which only widens, as the multikey flag did. The price is that one double among integers
sends every number of that field back to its document.

**An entry carries its time of birth**, in nine more bytes. Without it only the document says whether a snapshot has the entry. A list of recent births in memory would cost no bytes, but would fail
the long scans that need it most. An entry of format 29 has no time, so its document is read.

**Plans are counted, tried, and only then estimated.** Counting until one runs out has no bound within a page. The store's estimate takes a few lookups, but weighs rows in memory several times as
much as compressed ones. So it decides only between plans of over 1,024 entries, and may there choose one that is a few times too slow. A plan whose trial finds nothing is trusted only if it was not due to find anything:
open orders all lie at one end of an index by date.

**A split scan keeps its order.** Its later parts gather up to 512 KiB while they wait their turn. Merging them as they come would need to know which stages depend on order.

**Scans read keys alone while the cache has their documents.** A blob cache would hold each document twice, and push the main job's blocks out. The bindings cannot fetch one skipped blob, so a scan that
misses often starts again from there, reading everything.

## Wrong guesses

- The first covered plan never applied its filter. The test that compares plans caught it on its third seed. The one for pipelines caught a sort that passed another sort, and an older fault in batched joins.
- Splitting was first decided by the group alone. A backup reads pages by itself, and would have dropped the later parts without a word. It was noticed in review, and a reader must now ask.
- A kept page was expected to equal a new search at the same time. Plans depend on what an index holds now, so ties may differ.
- Seed 600000043 failed once timings shifted. It was no fault of a plan: a locking read met a group that had just been removed, and looked for a later route than the latest.
- Seed 80000035 then failed once with the same internal error, in a transaction's `updateMany` that changed shard keys. Later changes shifted its timings before it was traced. It looks like the fault in `write/rekey.rs` that ddbd0389 fixed, where a failed delivery was taken for a stale route, and [a check](../reviews/check-of-workers-and-the-direct-log.md#seeds-of-the-simulator) confirmed that.

- Seed 80000035 then failed once with the same internal error, in a transaction's `updateMany` that changed shard keys. Later changes shifted its timings before it was traced. It looks like the fault in `write/rekey.rs` that ddbd0389 fixed, where a failed delivery was taken for a stale route, but that was not confirmed.

**A ghost, found by an older fault test.** A deletion took any failure to list a document's keys to mean that it had none, which was harmless while every entry was checked against its document.
After a contained panic it would now have left a live entry, which a plan that reads only the index believes. Such a write now fails.
