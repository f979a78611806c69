# An independent check of the fixes to queries, places and rights

*2027-01-09 · queries · record*

An independent check read the fixes and tried commit 7601e58e on real processes, beside the build before them, the last release and MongoDB 8.3.
Its labels are model-labelled. Each script showed in two runs of two, and passed its control.

| Script | Regression? |
|---|---|
| `geo_near_point_shows_the_place_that_a_view_hides` | Three of its five ways are new. MongoDB's `aggregate` leaks it too |
| `upgrade_sends_a_time_series_out_of_its_zone` | Yes, b748f878 |
| `upgrade_swaps_the_coordinates_in_a_meta_field` | Yes, b748f878. MongoDB sorts new measurements likewise |
| `upsert_of_a_measurement_passes_a_unique_index` | Yes, b748f878 |
| `index_misses_lines_that_touch_across_a_cells_edge` | For two lines, 26a1e994 |
| `transactions_cursors_fill_a_router_once_they_write` | Yes, 9bb76267 |
| `write_fails_with_the_error_of_an_unread_cursor` | Yes, 9bb76267 |
| `dropping_a_2d_index_kills_cursors_of_another_index` | Yes, 87ef8af6 |
| `join_takes_a_malformed_stage_that_uses_its_variable` | Yes, ff6c78b3 |
| `text_search_misses_a_word_before_a_byte_order_mark` | No |
| `union_after_documents_loses_its_scores` | No |

The commits are named from reading them, not by bisection.

**What held.** About 7,500 commands and 3,500 cursors, streams and transactions against a model of changing roles: none had a right that it should not.
About 1,800 searches across random changes of index and moves gave the same answer or an error. Snapshots did not advance past a replaced text index in a way that changed an answer.
Hints, long lists, `$out` and `$merge` from snapshots, and the release of transactions' memory held. So did the last release's text and wildcard indexes through upgrade, undoing and `finalize`.
Two runs with 101 kills and pauses of primaries and 227 moves lost none of 17,147 commits. No network was cut.

**Failed or inconclusive.** The second of those runs began on the last release, and had 796 wrong cursor readings early on, of the two kinds that these commits fix.
They had no times, so a shorter run counted them: all of its 727 came before the rolling restart had ended. Of two unexpected refusals in the model of roles, one was the script's mistake.
The other was not traced: a transaction over 270 collections was aborted though its rights remained, which the limit of 256 would explain.

**Changed tests.** capped.rs and advances.rs are rightly replaced. found.jsonl's case is as strict; known.py's new excuse needs MongoDB's other engine to agree, though it also covers windows.
library_keys.rs is as strict for version 1, but library_keys.txt has no `text-2` line, so the new branch never runs and version 2's keys are not pinned.

**Leads.** `min: {_id: 5}` with a wildcard or text hint now runs on `_id`, where it was 51174. A view that joins itself through a stage with a variable is created, and fails when read (232).
`$top` by `at.0` in a leading group now differs from MongoDB. A cursor's own `maxTimeMS` seems unheeded when a write drains it. Archives of version 2 indexes were not tried.
