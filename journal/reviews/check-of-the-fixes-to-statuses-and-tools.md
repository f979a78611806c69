# A check of the fixes to statuses after a loss, restores, tools and vouching

*2027-01-09 · backups · record*

An independent check read these fixes and tried them on real processes, beside the build before them. Its labels are model-labelled.
Each find showed at least twice, and its control passed.

## Regressions

| Script | From | What happens |
|---|---|---|
| `cut_off_router_calls_a_new_transaction_unknown_after_a_loss` | ab67a79e | A statement gets an unlabelled `OutcomeUnknown`, even after `forgetUnknownOutcomes`. The cut was staged by pausing every node |
| `lost_group_restore_from_an_archive_in_two_steps_leaves_commits_unknown` | c841b617 | A whole commit stays unknown. So it does from a backup, if one unrelated document is in doubt |
| `routers_death_long_after_a_loss_hangs_a_new_transaction` | ab67a79e | Deliberate, but neither the error nor the runbook names the cure |
| `migration_silently_leaves_out_a_collection_named_like_an_outs` | 0277b522 | It needs an unlikely name |

## Older gaps

- Lost data: `restore_without_drop_erases_a_closed_name_that_was_made_again`, `late_overwrite_empties_a_time_series_after_the_import_is_run_again`.
- Zones: `restore_discards_a_zone_that_was_set_while_it_made_its_parts`.
- Falsely `committed`: `restore_of_a_copy_calls_a_lost_transaction_committed`, `lost_group_restore_in_a_restored_cluster_calls_half_committed`.
- Needlessly unknown: `whole_restore_into_a_new_cluster_leaves_its_commits_unknown`, `restore_of_a_copy_makes_a_whole_commit_unknown_for_good`.
- Others: `catalog_that_forgot_a_removed_group_makes_no_collection`, `restore_drop_shows_a_redefined_view_empty`, `import_refuses_twins_in_a_collection_that_was_emptied_for_it`.

## What held

- Three runs of conflicting transfers and retryable increments after a loss with a dead router, through killed and paused primaries and a killed router: no error, loss or repeat.
- 47 restores under transactions, with kills of the command, routers and primaries, some shared: every status matched the data, and TTL indexes were in place.
- Statuses and repeated commits, polled across four losses: none was called aborted.
- Ten migrations, two at a time, either way, under random changes of definition and kills, ended equal.
- Imports that replace random views and time series; a vouched donor that forgot a sharding.

## Runs that failed

The first load hung, and three probes were inconclusive, through the check's own mistakes. One random run was cut short by a closed pipe.
Two of four random histories of restores raised alarms. One led to a find. The other was a cautious unknown after restoring a backup from between a loss and its repair.
Against a cluster of 0.3.0, which cannot take marks back, the same checker raised the expected alarms.

## Changed tests and promises

- `after_the_loss_of_most_claim_replicas_only_what_is_known_to_be_new_is_called_aborted` and the simulator's `losses` ask for less. That is right, since the old inference was unsound.
  But `check_nothing_is_new` asserts only "not aborted", where the journal says unknown, and `check_new_work` now runs there only after `forgetUnknownOutcomes`.
- `test_a_restore_compares_its_result_with_the_backup` has a new trigger, since `collMod` now precedes the rename, and is as strict. `erasures.rs` and `batches.rs` changed only in form.
- docs/guarantees.md promises less in one place: with most claim replicas lost and a silent router, no uncommitted ID is known to be new until an operator acts.
  It also bears a member at work on a large entry for longer, in place of an exception.
- docs/import-export.md still says that an unsharded time series with the dump's options is overwritten in one step. Since 8f8251da one with a renamed index is dropped and refilled.

## Leads

- `import --drop` replaced collections though a new view of the dump was refused (seen once, exit 1).
- It refuses dumps whose views have another collation than the live ones (167), and in MongoDB fails with 166 on renaming some names aside. So does the earlier build.
- A backup from between a loss and its repair restores half transactions as `committed`.
- Not tried: logins, clusters of mixed builds, and new attacks on the patrol or on `--list-times`, whose own scripts were only run again.
- Five of six last random histories raised alarms, which there was no time to reduce. All were needless unknowns but one, a half transaction called `committed`
  after a `--collection` repair in a restored cluster, which looks like the find above.
