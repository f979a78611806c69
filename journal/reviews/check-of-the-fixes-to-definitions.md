# A check of conversions to unique, capped collections, `$merge` and `$out`

*2027-01-09 · indexes · record*

This is an independent check of c32e9776, 200e1426 and 0be8628b, on real processes, against release 0.3.0 and MongoDB 8.3. Its labels are model-labelled.
Each find showed at least twice, and its control passed.

| Script | Kind | Cause |
|---|---|---|
| `upsert_into_a_capped_collection_changes_the_oldest_match_for_the_newest` | Lost data; new | The sweep ignores natural order and hints |
| `merge_across_a_move_and_a_loss_succeeds_with_a_part` | Lost data | Only the groups that writes were sent to are watched |
| `leftover_copy_of_a_named_ttl_index_goes_on_deleting` | Lost data | A stray copy that is not unique is known only by the default name |
| `snapshot_loses_a_document_once_its_index_is_made_unique` | Wrong answer; new | Kept pages ignore `unique_since` |
| `repeated_conversion_drops_the_only_unique_index` | Wrong answer; new | The copy is dropped before the conversion begins |
| `old_primary_hides_a_document_from_a_snapshot_after_a_conversion` | Wrong answer; mixed builds | No version gate |
| `conversion_in_a_mixed_cluster_says_unique_and_is_not` | False status; mixed builds | An old router finishes the trial as an index |
| `old_router_hides_a_converted_index_and_drops_its_lifetime` | Other; mixed builds | An old router swaps the trial in |
| `merge_is_many_times_slower_until_an_upgrade_is_finalised` | Other; new | One or two replicated writes for each result |
| `timed_out_insert_leaves_a_capped_collection_past_its_cap` | Other | Trimming ends with its request |

**What held.**
- 79 shapes of `$merge` (16 MiB, deep, odd keys, validators, capped and sharded targets) agreed with MongoDB wherever that accepts them. It refuses time series and mismatched collations.
- In 70 s, with 17 kills or pauses of primaries and with moves, 471 merges, 98 `$out`s, 139 capped batches and 107 conversions raced by duplicates all passed their checks.
- `import --drop`, `restore` and `migrate --cut-over` exit 1 across a loss. Open cursors, joins and a `$merge` whose source is lost fail.
- Backups with leftovers restore. An archive restores to either side of a conversion.
- Racing capped upserts make one document. Racing merges count rightly, before and after `finalize`.

**Inconclusive.** MongoDB aborted on a `collMod` of a wildcard index, which cut short the comparison of conversions. A probe of `migrate` across a conversion was spoilt by the check's own restore.
One restore ended before its fault. A join from `$documents` across a loss gave nothing and no error; its snapshot was probably taken after the loss.
First drafts of two scripts missed their triggers.

**Not tried.** `updateMany` and batches across a move and a loss; `sole_document` with a prepared write and a snapshot from before a conversion; trimming on a full disk; conversions of global indexes.
A `$merge` into a collated, sharded target took about three times as long as on 0.3.0, on a busy machine.
