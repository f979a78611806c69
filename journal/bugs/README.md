# Bugs

<!-- Generated by scripts/journal.py from each page's first lines. -->

How each showed, its cause, and its fix. [What they had in common](../what-the-bugs-had-in-common.md) sums them up.

## Backups

| Page | Date | Status |
|---|---|---|
| [A backup held the collection of a transaction that it did not hold](backups/bug-backup-holds-an-uncommitted-collection.md) | 2027-01-05 | fixed |
| [A backup lacked a collection that was still in use](backups/bug-backup-amid-a-drop.md) | 2027-01-05 | fixed |
| [A backup of 59a52e3 did not always come back whole](backups/bug-first-release-backup-refused-whole.md) | 2027-01-05 | fixed |
| [A backup that was cut off still passed `/ready`](backups/bug-ready_outlasts_a_backups_use.md) | 2027-01-05 | fixed |
| [A backup that was taken after a loss called a commit aborted](backups/bug-backup_after_a_loss_calls_a_commit_aborted.md) | 2027-01-05 | fixed |
| [A backup's own directory was not durable](backups/bug-backup_never_syncs_its_parent.md) | 2027-01-05 | fixed |
| [A cluster restored with many sessions needed the catalog for good](backups/bug-many-restored-sessions-wait-for-the-catalog.md) | 2027-01-05 | fixed |
| [A collection named like one of `$out`'s was left out of backups](backups/bug-backup_leaves_out_a_collection_named_like_outs.md) | 2027-01-05 | fixed |
| [A late `createIndexes` made a finished restore look unfinished](backups/bug-paused_router_unfinishes_a_restore.md) | 2027-01-05 | fixed |
| [A late `dropIndexes` took a restored collection's unique index](backups/bug-restore_loses_a_unique_index_to_a_paused_router.md) | 2027-01-05 | fixed |
| [A late copy of an import's `drop` dropped what it had loaded](backups/bug-import_repeats_drop_and_loses_documents.md) | 2027-01-05 | fixed |
| [A restore compared counts, and not contents](backups/bug-restore-compared-only-counts.md) | 2027-01-05 | fixed |
| [A restore gave up at once if its routers were down](backups/bug-restore-begun-while-routers-are-down.md) | 2027-01-05 | fixed |
| [A restored cluster called committed transactions aborted](backups/bug-restore_calls_committed_transactions_aborted.md) | 2027-01-05 | fixed |
| [A restored transaction committed again](backups/bug-restored_transaction_commits_again.md) | 2027-01-05 | fixed |
| [A resumed restore exited 0 with collections missing](backups/bug-resumed_restore_skips_missing_collections.md) | 2027-01-05 | fixed |
| [An export left out `local` and `system.` collections](backups/bug-export_and_import_change_data_silently-reserved-names.md) | 2027-01-05 | fixed |
| [An import dropped a collection that it could not make again](backups/bug-import-drops-what-it-cannot-make.md) | 2027-01-05 | fixed |
| [An import left a collection without the TTL on its shard key](backups/bug-import_loses_the_ttl_of_a_shard_key.md) | 2027-01-05 | fixed |
| [An import replaced empty timestamps](backups/bug-export_and_import_change_data_silently-timestamps.md) | 2027-01-05 | fixed |
| [An import skipped a collection named `prelude`](backups/bug-export_and_import_change_data_silently-prelude.md) | 2027-01-05 | fixed |
| [Importing a renamed file replaced the live collection](backups/bug-import_of_a_renamed_file_replaces_the_live_collection.md) | 2027-01-05 | fixed |
| [Many partial indexes made a backup unrestorable](backups/bug-many-partial-indexes-spoil-a-backup.md) | 2027-01-05 | fixed |
| [Nested code in a validator stopped every backup](backups/bug-nested_code_in_a_validator_stops_all_backups.md) | 2027-01-05 | fixed |
| [One deep validator stopped every backup](backups/bug-one_validator_stops_all_backups.md) | 2027-01-05 | fixed |
| [One view made a whole backup unrestorable](backups/bug-one_view_makes_backup_unrestorable.md) | 2027-01-05 | fixed |
| [A backup forgot a loss once its collection was replaced](backups/bug-backup_forgets_a_loss_once_its_collection_is_replaced.md) | 2027-01-09 | fixed |
| [A backup from between a loss and its repair called half of a transaction committed](backups/bug-backup_between_a_loss_and_its_repair_calls_half_committed.md) | 2027-01-09 | fixed |
| [A backup that followed a copy's restore vouched for a lost transaction](backups/bug-backup_after_a_copys_restore_vouches_for_a_lost_transaction.md) | 2027-01-09 | fixed |
| [A backup that overlapped a repair called half of a transaction committed](backups/bug-backup_that_overlaps_a_repair_calls_half_committed.md) | 2027-01-09 | fixed |
| [A backup that overlapped a restore called an absent transaction committed](backups/bug-backup_that_overlaps_a_restore_calls_an_absent_transaction_committed.md) | 2027-01-09 | fixed |
| [A bad CSV row had the wrong number after blank lines](backups/bug-import_reports_the_wrong_csv_row_after_blank_lines.md) | 2027-01-09 | fixed |
| [A bad first CSV row lost the whole file](backups/bug-bad_first_csv_row_loses_the_whole_file.md) | 2027-01-09 | fixed |
| [A broken connection emptied MongoDB's time series](backups/bug-import_drop_empties_a_time_series_in_mongodb.md) | 2027-01-09 | fixed |
| [A conflict in S3 left an archive without a base](backups/bug-conflict_in_s3_leaves_an_archive_without_a_base.md) | 2027-01-09 | fixed |
| [A copy's restore called a removed group's lost transaction committed](backups/bug-copys_restore_calls_a_removed_groups_lost_transaction_committed.md) | 2027-01-09 | fixed |
| [A cut-over emptied a collection and said that it was done](backups/bug-cut_over_empties_a_collection_and_says_done.md) | 2027-01-09 | fixed |
| [A cut-over with a long comparison never ended](backups/bug-cut_over_with_a_long_comparison_never_ends.md) | 2027-01-09 | fixed |
| [A damaged base refused a restore that an earlier base could give](backups/bug-damaged_base_refuses_a_restore_that_an_earlier_one_could_give.md) | 2027-01-09 | fixed |
| [A failed cut-over left a collection's expiry running](backups/bug-failed_cut_over_leaves_a_collections_expiry_running.md) | 2027-01-09 | fixed |
| [A failed export looked whole, and replaced a collection with a part](backups/bug-failed_export_through_a_pipe_replaces_a_collection_with_part.md) | 2027-01-09 | fixed |
| [A failed import's late `$out` emptied a time series in MongoDB](backups/bug-late_overwrite_of_a_failed_import_empties_a_time_series_in_mongodb.md) | 2027-01-09 | fixed |
| [A file with semicolons was split at its decimal commas](backups/bug-import_splits_a_semicolon_file_at_its_decimal_commas.md) | 2027-01-09 | fixed |
| [A good export kept the mark of a failed one](backups/bug-good_export_keeps_the_mark_of_a_failed_one.md) | 2027-01-09 | fixed |
| [A killed cut-over never resumed, and the next said that it was done](backups/bug-killed_cut_over_never_resumes_and_says_done.md) | 2027-01-09 | fixed |
| [A late `$out` emptied a time series after the import was run again](backups/bug-late_overwrite_empties_a_time_series_after_the_import_is_run_again.md) | 2027-01-09 | fixed |
| [A lost group left half of a transaction that was called committed](backups/bug-lost_group_leaves_half_of_a_transaction_called_committed.md) | 2027-01-09 | fixed |
| [A lost group's restore doubled a caseless `_id`](backups/bug-lost_group_restore_doubles_a_caseless_id.md) | 2027-01-09 | fixed |
| [A lost group's restore doubled an unsharded caseless `_id`](backups/bug-lost_group_restore_doubles_an_unsharded_caseless_id.md) | 2027-01-09 | fixed |
| [A lost group's restore repaired an earlier loss again](backups/bug-lost_group_restore_repairs_an_earlier_loss_again.md) | 2027-01-09 | fixed |
| [A lost group's restore skipped a document whose twin was newer](backups/bug-lost_group_restore_skips_a_document_whose_twin_is_newer.md) | 2027-01-09 | fixed |
| [A lost group's restore skipped documents that got their shard key later](backups/bug-lost_group_restore_skips_documents_that_got_their_shard_key_later.md) | 2027-01-09 | fixed |
| [A lost group's restore undid a deletion made after the loss](backups/bug-lost_group_restore_undoes_a_deletion_made_after_the_loss.md) | 2027-01-09 | fixed |
| [A lost group's restore undid its successor's first deletions](backups/bug-lost_group_restore_undoes_deletions_made_as_the_loss_is_accepted.md) | 2027-01-09 | fixed |
| [A lost reply doubled a time series in a lone MongoDB](backups/bug-lost_reply_doubles_a_time_series_in_a_lone_mongodb.md) | 2027-01-09 | fixed |
| [A lost reply failed the import of a time series](backups/bug-lost_reply_fails_the_import_of_a_time_series.md) | 2027-01-09 | fixed |
| [A migration ended while MongoDB was running a `$out`](backups/bug-migration_ends_when_mongodb_is_running_an_out.md) | 2027-01-09 | fixed |
| [A migration never resumed after a new index](backups/bug-migration_never_resumes_after_a_new_index.md) | 2027-01-09 | fixed |
| [A migration never resumed after a restore in its source was given up](backups/bug-migration_never_resumes_after_its_sources_restore_is_given_up.md) | 2027-01-09 | fixed |
| [A migration never resumed after unique keys were renumbered](backups/bug-migration_never_resumes_after_unique_keys_are_renumbered.md) | 2027-01-09 | fixed |
| [A migration never resumed after views were redefined](backups/bug-migration_never_resumes_after_views_are_redefined.md) | 2027-01-09 | fixed |
| [A migration refused a time series whose index was renamed](backups/bug-migration_refuses_a_time_series_with_a_renamed_index.md) | 2027-01-09 | fixed |
| [A migration silently left out a collection that was named like a `$out`'s](backups/bug-migration_silently_leaves_out_a_collection_named_like_an_outs.md) | 2027-01-09 | fixed |
| [A migration through a router that poses as a replica set carried no keys or zones](backups/bug-migration_through_a_replica_set_router_drops_keys_and_zones.md) | 2027-01-09 | fixed |
| [A migration to MongoDB never resumed after an index was renamed](backups/bug-migration_to_mongodb_never_resumes_after_an_index_is_renamed.md) | 2027-01-09 | fixed |
| [A migration's check passed a time series that MongoDB cannot take](backups/bug-check_passes_a_time_series_that_mongodb_cannot_take.md) | 2027-01-09 | fixed |
| [A part of a restore waited for ever](backups/bug-part_of_a_restore_waits_for_ever_once_the_first_has_finished.md) | 2027-01-09 | fixed |
| [A partial restore through a router of 0.3.0 made the backup's commits unknown](backups/bug-partial_restore_through_an_old_router_makes_the_backups_commits_unknown.md) | 2027-01-09 | fixed |
| [A paused part made a finished restore unfinished](backups/bug-paused_part_unfinishes_a_finished_restore.md) | 2027-01-09 | fixed |
| [A paused router closed a name after a rival restore had finished](backups/bug-paused_router_closes_a_name_after_a_rival_restore.md) | 2027-01-09 | fixed |
| [A refilled range broke a unique index, and stopped every backup](backups/bug-refilled_range_breaks_a_unique_index_and_stops_every_backup.md) | 2027-01-09 | fixed |
| [A repair in a restored cluster calls half of a transaction committed](backups/bug-lost_group_restore_in_a_restored_cluster_calls_half_committed.md) | 2027-01-09 | fixed |
| [A repeated name made an archive unrestorable](backups/bug-repeated_name_makes_an_archive_unrestorable.md) | 2027-01-09 | fixed |
| [A restore discarded a zone that was set while it made its parts](backups/bug-restore_discards_a_zone_that_was_set_while_it_made_its_parts.md) | 2027-01-09 | fixed |
| [A restore discarded zones that were set while it loaded](backups/bug-restore_discards_zones_that_were_set_while_it_loaded.md) | 2027-01-09 | fixed |
| [A restore dropped a collection that it had listed as a view](backups/bug-restore_drops_a_collection_that_it_had_listed_as_a_view.md) | 2027-01-09 | fixed |
| [A restore killed as it tidied up erased later writes](backups/bug-restore_killed_as_it_tidies_up_erases_later_writes.md) | 2027-01-09 | fixed |
| [A restore of one collection ended streams with lookups](backups/bug-restore_of_one_collection_ends_streams_with_lookups.md) | 2027-01-09 | fixed |
| [A restore over another key's zones never finished, and stopped backups](backups/bug-restore_over_another_keys_zones_never_finishes_and_stops_backups.md) | 2027-01-09 | fixed |
| [A restore showed a redefined view empty](backups/bug-restore_drop_shows_a_redefined_view_empty.md) | 2027-01-09 | fixed |
| [A restore that had been given up was carried on](backups/bug-restore_that_was_given_up_later_restores_only_some_collections.md) | 2027-01-09 | fixed |
| [A restore that was run again as it advised erased the collections that were in place](backups/bug-restore_run_again_as_advised_erases_collections_in_place.md) | 2027-01-09 | fixed |
| [A restore through a router that poses as a replica set never finished](backups/bug-restore_through_a_replica_set_router_never_finishes.md) | 2027-01-09 | fixed |
| [A restore to a second took users from after it](backups/bug-restore_to_a_second_takes_users_from_after_it.md) | 2027-01-09 | fixed |
| [A restore to a time lacked the collection that a transaction had made](backups/bug-restore_to_a_time_has_half_of_a_transaction_that_made_a_collection.md) | 2027-01-09 | fixed |
| [A restore to a time left out a collection for its name](backups/bug-restore_to_a_time_leaves_out_a_collection_for_its_name.md) | 2027-01-09 | fixed |
| [A restore to a time took a placeholder for the collection](backups/bug-restore_to_a_time_takes_a_placeholder_for_the_collection.md) | 2027-01-09 | fixed |
| [A restore whose parts were dropped did nothing](backups/bug-restore_whose_parts_were_dropped_says_restored_and_does_nothing.md) | 2027-01-09 | fixed |
| [A restore without `--drop` erased a closed name that was made again](backups/bug-restore_without_drop_erases_a_closed_name_that_was_made_again.md) | 2027-01-09 | fixed |
| [A restore's late command made later commits unknown](backups/bug-late_command_of_a_restore_makes_later_commits_unknown.md) | 2027-01-09 | fixed |
| [A restored view erased half of a commit, which stayed committed](backups/bug-restored_view_erases_a_commit_and_calls_it_committed.md) | 2027-01-09 | fixed |
| [A resumed restore discarded a zone that was set meanwhile](backups/bug-resumed_restore_discards_a_zone_that_was_set_meanwhile.md) | 2027-01-09 | fixed |
| [A resumed restore erased writes to the collections that it had restored](backups/bug-resumed_restore_erases_writes_to_restored_collections.md) | 2027-01-09 | fixed |
| [A resumed restore left a renamed collection without expiry](backups/bug-resumed_restore_leaves_a_renamed_collection_without_expiry.md) | 2027-01-09 | fixed |
| [A resumed restore made a kept commit unknown](backups/bug-resumed_restore_makes_a_kept_commit_unknown.md) | 2027-01-09 | fixed |
| [A resumed restore to a time erased writes after a new base](backups/bug-resumed_restore_to_a_time_erases_writes_after_a_new_base.md) | 2027-01-09 | fixed |
| [A stopped migration's late delete erased documents after the cut-over](backups/bug-stopped_migrations_late_delete_erases_documents_after_the_cut_over.md) | 2027-01-09 | fixed |
| [A stray quotation mark swallowed CSV rows](backups/bug-stray_quote_swallows_csv_rows_silently.md) | 2027-01-09 | fixed |
| [A time series that was restored before finalising stopped sorting for good](backups/bug-series_restored_before_finalize_stops_sorting_for_good.md) | 2027-01-09 | fixed |
| [A title above a CSV header was misread](backups/bug-import_misreads_a_csv_file_with_a_title.md) | 2027-01-09 | fixed |
| [A whole restore into a new cluster left its commits unknown](backups/bug-whole_restore_into_a_new_cluster_leaves_its_commits_unknown.md) | 2027-01-09 | fixed |
| [A year of two digits was stored in the first century](backups/bug-import_stores_a_short_year_in_the_first_century.md) | 2027-01-09 | fixed |
| [After a loss, restoring chosen collections let a write apply twice](backups/bug-chosen_collections_restore_after_a_loss_lets_a_write_apply_twice.md) | 2027-01-09 | fixed |
| [An archive restored wrong values for a repeated name](backups/bug-archive_restores_wrong_values_for_a_repeated_name.md) | 2027-01-09 | fixed |
| [An export that failed in a new directory replaced collections](backups/bug-failed_export_in_a_new_directory_replaces_collections.md) | 2027-01-09 | fixed |
| [An import called a compressed export cut short](backups/bug-import_calls_a_compressed_export_cut_short.md) | 2027-01-09 | fixed |
| [An import dropped a collection for a view that it could not make](backups/bug-import_drop_drops_a_collection_for_a_view_it_cannot_make.md) | 2027-01-09 | fixed |
| [An import ignored its URI's database, and replaced the live one](backups/bug-import_ignores_the_uris_database_and_replaces_the_live_one.md) | 2027-01-09 | fixed |
| [An import into an empty collection left out the shard key](backups/bug-import_into_an_empty_collection_drops_the_shard_key_silently.md) | 2027-01-09 | fixed |
| [An import lost a shard key that was on a compound index](backups/bug-import_loses_the_shard_key_of_its_own_export.md) | 2027-01-09 | fixed |
| [An import made MongoDB's time series ordinary](backups/bug-import_drop_makes_mongodbs_time_series_ordinary.md) | 2027-01-09 | fixed |
| [An import read a point between thousands as a decimal one](backups/bug-import_reads_a_thousands_point_as_a_decimal_one.md) | 2027-01-09 | fixed |
| [An import refused its own export of MongoDB's time series](backups/bug-import_refuses_its_own_export_of_mongodbs_time_series.md) | 2027-01-09 | fixed |
| [An import refused the twins of its own export](backups/bug-import_refuses_the_twins_of_its_own_export.md) | 2027-01-09 | fixed |
| [An import refused twins in a collection that was emptied for it](backups/bug-import_refuses_twins_in_a_collection_that_was_emptied_for_it.md) | 2027-01-09 | fixed |
| [An import replaced a collection without its unique index](backups/bug-import_drop_replaces_a_collection_without_its_unique_index.md) | 2027-01-09 | fixed |
| [An import replaced a name that a restore had closed](backups/bug-import_drop_replaces_a_name_that_a_restore_has_closed.md) | 2027-01-09 | fixed |
| [An import replaced a time series with its raw buckets](backups/bug-import_replaces_a_time_series_with_its_raw_buckets.md) | 2027-01-09 | fixed |
| [An import said that it had replaced MongoDB's time series, and had not](backups/bug-import_drop_says_done_and_replaces_no_time_series_in_mongodb.md) | 2027-01-09 | fixed |
| [An import split a semicolon file with no header at its commas](backups/bug-import_splits_a_headless_semicolon_file_at_its_commas.md) | 2027-01-09 | fixed |
| [An import through a link replaced another database](backups/bug-import_through_a_link_replaces_another_database.md) | 2027-01-09 | fixed |
| [An import through a router that poses as a replica set unsharded a collection](backups/bug-import_through_a_replica_set_router_unshards_a_collection.md) | 2027-01-09 | fixed |
| [An import took a collection out of its zones](backups/bug-import_drop_takes_a_collection_out_of_its_zones.md) | 2027-01-09 | fixed |
| [An import with `--shard-key` stored a file's repeated `_id`s](backups/bug-import_with_a_shard_key_stores_a_files_repeated_ids.md) | 2027-01-09 | fixed |
| [An interrupted restore could not carry on after one deletion](backups/bug-interrupted_restore_cannot_carry_on_after_one_deletion.md) | 2027-01-09 | fixed |
| [Going back to just before a restore left old commits unknown](backups/bug-going_back_to_just_before_a_restore_leaves_old_commits_unknown.md) | 2027-01-09 | fixed |
| [Long CSV numbers and codes were rounded](backups/bug-import_rounds_long_csv_numbers_and_codes.md) | 2027-01-09 | fixed |
| [One damaged segment refused restores that did not need it](backups/bug-damaged_segment_refuses_restores_that_do_not_need_it.md) | 2027-01-09 | fixed |
| [One time series made mongorestore give up on an export](backups/bug-one_time_series_makes_an_export_fail_in_mongorestore.md) | 2027-01-09 | fixed |
| [One update stopped the archive for good](backups/bug-one_update_stops_the_archive_for_good.md) | 2027-01-09 | fixed |
| [Restoring a copy can make a whole commit unknown for good](backups/bug-restore_of_a_copy_makes_a_whole_commit_unknown_for_good.md) | 2027-01-09 | fixed |
| [The archiver looked for each object only once](backups/bug-archiver_never_looks_again_for_what_its_store_has_lost.md) | 2027-01-09 | fixed |
| [The archiver reported health after its store was emptied](backups/bug-archiver_reports_health_for_an_archive_that_no_restore_opens.md) | 2027-01-09 | fixed |
| [The archiver reported health beside an unfinished restore](backups/bug-archiver_reports_health_beside_an_unfinished_restore.md) | 2027-01-09 | fixed |
| [The last release's backup was refused for a collated partial index](backups/bug-last_releases_backup_is_refused_for_a_collated_partial_index.md) | 2027-01-09 | fixed |
| [The quotation marks of a TSV file were stored](backups/bug-import_stores_the_quotes_of_a_tsv_file.md) | 2027-01-09 | fixed |
| [Times after a lost segment were offered](backups/bug-list_times_offers_times_after_a_lost_segment.md) | 2027-01-09 | fixed |
| [With a slow store, the archiver never looked for its base again](backups/bug-archiver_with_a_slow_store_never_looks_again_for_its_base.md) | 2027-01-09 | fixed |
| [`import --drop` never replaced a time series whose index was renamed](backups/bug-import_drop_never_replaces_mongodbs_time_series_with_a_renamed_index.md) | 2027-01-09 | fixed |
| [`import --drop` of a time series stopped half way without the right to `collMod`](backups/bug-import_drop_of_a_time_series_stops_half_way_without_the_right_to_collmod.md) | 2027-01-09 | fixed |
| [`import --drop` replaced collections though a new view was refused](backups/bug-import_drop_replaces_collections_though_a_new_view_is_refused.md) | 2027-01-09 | fixed |
| [`import --drop` showed every view empty meanwhile](backups/bug-import_drop_shows_every_view_empty_meanwhile.md) | 2027-01-09 | fixed |
| [`migrate` cannot carry a `prepareUnique` index with duplicates to MongoDB](backups/bug-migration_to_mongodb_never_ends_beside_a_prepared_unique_index.md) | 2027-01-09 | fixed |
| [`restore --drop` erased half of a transaction, and called it committed](backups/bug-restore_drop_erases_a_commit_and_calls_it_committed.md) | 2027-01-09 | fixed |
| [`restore --drop` showed a view with another collation as empty](backups/bug-restore_drop_shows_a_view_with_another_collation_empty.md) | 2027-01-09 | fixed |
| [`secondary` finds no server with `replica_set`](backups/bug-report_on_a_backup_finds_no_server_with_replica_set.md) | 2027-01-09 | open |
| [mongorestore could not restore mongodump's dump of a time series](backups/bug-mongorestore_of_a_dump_with_a_time_series_empties_collections.md) | 2027-01-09 | fixed |
| [A backup during a refinement takes an orphan for a document](backups/bug-backup_during_a_refinement_takes_an_orphan_for_a_document.md) | 2027-01-10 | fixed |
| [A backup leaves out a document with an array in the refined key](backups/bug-backup_leaves_out_a_document_with_an_array_in_the_refined_key.md) | 2027-01-10 | fixed |
| [A failed `import --drop` empties MongoDB's time series if its options differ](backups/bug-failed_import_drop_empties_a_time_series_with_other_options.md) | 2027-01-10 | fixed |
| [A follower that died at its start left an emptied source its old users](backups/bug-killed_follower_leaves_an_emptied_source_its_old_users.md) | 2027-01-10 | fixed |
| [A global index made an export fail in MongoDB](backups/bug-global_index_makes_an_export_fail_in_mongodb.md) | 2027-01-10 | fixed |
| [A killed restore left an encrypted archive in the clear](backups/bug-killed_restore_leaves_an_encrypted_archive_in_the_clear.md) | 2027-01-10 | fixed |
| [A lost group's restore brought back deletions that had left the history](backups/bug-lost_group_restore_brings_back_deletions_that_left_the_history.md) | 2027-01-10 | fixed |
| [A lost group's restore doubled a key that was taken as it inserted](backups/bug-lost_group_restore_doubles_a_key_that_is_taken_as_it_inserts.md) | 2027-01-10 | fixed |
| [A lost group's restore doubled a prepared unique key](backups/bug-lost_group_restore_doubles_a_prepared_unique_key.md) | 2027-01-10 | fixed |
| [A promoted cluster with an old catalog refused new collections](backups/bug-promoted_cluster_with_an_old_catalog_refuses_new_collections.md) | 2027-01-10 | fixed |
| [A promotion could not tell a stopped source's drops apart](backups/bug-interrupted_promotion_drains_the_emptying_of_its_source.md) | 2027-01-10 | fixed |
| [A promotion just as a `$out` began left a temporary collection](backups/bug-promotion_leaves_a_temporary_collection.md) | 2027-01-10 | fixed |
| [A restored number runs again, for a user whom format 20 had dropped](backups/bug-dropped_users_restored_number_runs_again.md) | 2027-01-10 | fixed |
| [A stopped source never answered a write without the shard key](backups/bug-stopped_source_never_answers_a_write_without_the_shard_key.md) | 2027-01-10 | fixed |
| [A transaction that was called aborted committed after a restore](backups/bug-aborted_transaction_commits_after_a_backup_is_restored.md) | 2027-01-10 | fixed |
| [An export without a role left out shard keys](backups/bug-export_leaves_out_shard_keys.md) | 2027-01-10 | fixed |
| [An import doubled a key that its target guards](backups/bug-import_doubles_a_key_that_its_target_guards.md) | 2027-01-10 | fixed |
| [An import ignored an offset of whole hours](backups/bug-import_ignores_an_offset_of_whole_hours.md) | 2027-01-10 | fixed |
| [An import of a dump with a view makes a database that differs only in case (open)](backups/bug-import_of_a_dump_with_a_view_makes_a_database_that_differs_only_in_case.md) | 2027-01-10 | open |
| [An import or a migration brings back a hashed key's dropped index](backups/bug-import_mistakes_another_index_for_that_of_a_hashed_key.md) | 2027-01-10 | fixed |
| [An import stored a column of decimal commas as text](backups/bug-import_stores_decimal_commas_as_text.md) | 2027-01-10 | fixed |
| [An import took a rare zone in small letters for UTC](backups/bug-import_takes_a_rare_zone_in_small_letters_for_utc.md) | 2027-01-10 | fixed |
| [An import took a short zone name for UTC](backups/bug-import_takes_a_short_zone_name_for_utc.md) | 2027-01-10 | fixed |
| [An import took a zone's full name for UTC](backups/bug-import_takes_a_zones_full_name_for_utc.md) | 2027-01-10 | fixed |
| [An import with the wrong delimiter stored whole rows](backups/bug-import_with_the_wrong_delimiter_stores_whole_rows.md) | 2027-01-10 | fixed |
| [Each segment of an archive listed the whole ledger](backups/bug-each_segment_of_an_archive_lists_the_whole_ledger.md) | 2027-01-10 | fixed |
| [One damaged object spoiled every base of an archive](backups/bug-one_damaged_object_spoils_every_base_of_an_archive.md) | 2027-01-10 | fixed |
| [One reset upload began a base again](backups/bug-one_reset_upload_begins_a_base_again.md) | 2027-01-10 | fixed |
| [Tools waited ten seconds for a first router that hung](backups/bug-tools_wait_for_a_first_router_that_hangs.md) | 2027-01-10 | fixed |

## Catalog

| Page | Date | Status |
|---|---|---|
| [A collection that the catalog had forgotten came back in its elections](catalog/bug-forgotten-collection-comes-back.md) | 2027-01-05 | fixed |
| [A drop was seen before a transaction whose write it took](catalog/bug-drop-seen-before-a-write-that-it-took.md) | 2027-01-05 | fixed |
| [A dropped name waits for its old group (open)](catalog/bug-dropped_name_waits_for_its_old_group.md) | 2027-01-05 | open |
| [A failed write was called committed after a drop](catalog/bug-failed_write_is_called_committed_after_a_drop.md) | 2027-01-05 | fixed |
| [A full catalog stopped reads of a collection that was being renamed](catalog/bug-full_catalog_stops_reads_of_a_renamed_collection.md) | 2027-01-05 | fixed |
| [A listing missed a collection that a transaction had made](catalog/bug-listing-misses-a-new-collection.md) | 2027-01-05 | fixed |
| [A match that changed nothing outlived its collection](catalog/bug-unchanged_match_outlives_its_collection.md) | 2027-01-05 | fixed |
| [A rename ran twice, or answered ok without having run](catalog/bug-rename_misjudges_its_own_outcome.md) | 2027-01-05 | fixed |
| [A rename spread one group's outage to the others](catalog/bug-rename_spreads_an_outage.md) | 2027-01-05 | fixed |
| [A rename waited for a group that failed late](catalog/bug-rename_waits_for_a_group_that_fails_late.md) | 2027-01-05 | fixed |
| [A router's first read of a view waited for the catalog](catalog/bug-first_read_of_a_view_waits_for_the_catalog.md) | 2027-01-05 | fixed |
| [A snapshot that began at a missing collection saw half of a transaction](catalog/bug-snapshot_of_a_missing_collection_sees_half.md) | 2027-01-05 | fixed |
| [A snapshot's second read changed when a view took the name, or lost it](catalog/bug-snapshot_changes_when_a_view_takes_the_name.md) | 2027-01-05 | fixed |
| [A transaction read a view as it was before an acknowledged change](catalog/bug-transaction_reads_a_view_from_before_its_change.md) | 2027-01-05 | fixed |
| [A view waited while the catalog and its sponsor were both down](catalog/bug-view_waits_for_the_catalog_and_its_sponsor.md) | 2027-01-05 | fixed |
| [A view was read by a definition that no longer held](catalog/bug-view-read-by-an-earlier-definition.md) | 2027-01-05 | fixed |
| [A view whose change lost its router needed the catalog for long](catalog/bug-view_left_without_its_sponsor.md) | 2027-01-05 | fixed |
| [A write that was refused for a view ran later](catalog/bug-write_refused_for_a_view_runs_later.md) | 2027-01-05 | fixed |
| [An aborted transaction left its collection behind](catalog/bug-aborted_transaction_leaves_its_collection.md) | 2027-01-05 | fixed |
| [New and missing collections waited for any group](catalog/bug-new_and_missing_collections_wait_for_any_group.md) | 2027-01-05 | fixed |
| [Views waited for a catalog that was slow, and not silent](catalog/bug-views-wait-for-a-slow-catalog.md) | 2027-01-05 | fixed |
| [`collMod` and `dropIndexes` stayed half done](catalog/bug-coll_mod_left_half_done.md) | 2027-01-05 | fixed |
| [`dropDatabase` kept a write and removed a later one](catalog/bug-drop_database_keeps_an_earlier_write.md) | 2027-01-05 | fixed |
| [`dropDatabase` missed a collection that was renamed meanwhile](catalog/bug-drop_database_misses_renamed_collection.md) | 2027-01-05 | fixed |
| [A `$merge` on a unique key waited for the catalog's election](catalog/bug-merge_on_a_unique_key_waits_for_the_catalog.md) | 2027-01-09 | fixed |
| [A commit in a group that the catalog had forgotten was called aborted](catalog/bug-commit_in_a_group_that_the_catalog_forgot_is_called_aborted.md) | 2027-01-09 | fixed |
| [A forgotten group's collections stayed out of reach](catalog/bug-forgotten_groups_collections_stay_out_of_reach.md) | 2027-01-09 | fixed |
| [A forgotten removal hid a collection that had replaced another](catalog/bug-forgotten_removal_hides_a_collection_that_was_replaced.md) | 2027-01-09 | fixed |
| [A forgotten removal kept any collection from being made](catalog/bug-forgotten_removal_keeps_any_collection_from_being_made.md) | 2027-01-09 | fixed |
| [A group that was formed again needed the catalog for good](catalog/bug-successor_needs_the_catalog_for_good.md) | 2027-01-09 | fixed |
| [A large validator that a transaction made stopped every router](catalog/bug-large_validator_made_in_a_transaction_stops_every_router.md) | 2027-01-09 | fixed |
| [A list of four thousand IDs failed in a Spanish collection](catalog/bug-list_of_four_thousand_ids_fails_in_a_spanish_collection.md) | 2027-01-09 | fixed |
| [A repair left out a renamed collection, and called its transactions committed](catalog/bug-repair_leaves_out_a_renamed_collection_and_calls_it_committed.md) | 2027-01-09 | fixed |
| [A router called an uncapped collection capped for good](catalog/bug-router_calls_an_uncapped_collection_capped_for_good.md) | 2027-01-09 | fixed |
| [A router refused the natural order of a new capped collection](catalog/bug-router_refuses_the_natural_order_of_a_new_capped_collection.md) | 2027-01-09 | fixed |
| [A router that missed a removal listed the group again](catalog/bug-removed_group_is_listed_again_by_a_router_that_missed_it.md) | 2027-01-09 | fixed |
| [A sharding beside a conversion left a unique index with duplicates](catalog/bug-sharding_beside_a_conversion_leaves_a_unique_index_with_duplicates.md) | 2027-01-09 | fixed |
| [An archive lacked the writes to a group that the catalog had forgotten](catalog/bug-archive_lacks_writes_to_a_group_that_the_catalog_forgot.md) | 2027-01-09 | fixed |
| [An insert was reordered for a time series that had been dropped](catalog/bug-insert_is_reordered_for_a_time_series_that_was_dropped.md) | 2027-01-09 | fixed |
| [Inserts into a transaction's new collection waited for the catalog](catalog/bug-collection_made_in_a_transaction_waits_for_the_catalog.md) | 2027-01-09 | fixed |
| [Streams skipped a group that the catalog had forgotten](catalog/bug-streams_skip_a_group_that_the_catalog_forgot.md) | 2027-01-09 | fixed |
| [The same time series could not be created again](catalog/bug-same_time_series_cannot_be_created_again.md) | 2027-01-09 | fixed |
| [`$out` could not replace a time series whose first index had been changed](catalog/bug-out_cannot_replace_a_time_series_with_its_own_index.md) | 2027-01-09 | fixed |
| [`explain` failed on a view that had been a collection](catalog/bug-explain_fails_on_a_view_that_was_a_collection.md) | 2027-01-09 | fixed |

## Clocks

| Page | Date | Status |
|---|---|---|
| [A clock that jumped behind a new cut hid a write from a transaction](clocks/bug-clock_jump_behind_a_cut_hides_a_write.md) | 2027-01-05 | fixed |
| [A slow router that had just started stamped dates that expire at once](clocks/bug-slow-router-stamps-before-it-has-heard.md) | 2027-01-05 | fixed |
| [A transaction saw a later write without one that came through a fast router](clocks/bug-transaction_misses_a_write_through_a_fast_router.md) | 2027-01-05 | fixed |
| [One clock past the year 2106 used up cluster time](clocks/bug-a_clock_past_2106_uses_up_cluster_time.md) | 2027-01-05 | fixed |
| [One slow clock expired documents that had just been renewed](clocks/bug-slow_clock_expires_fresh_documents.md) | 2027-01-05 | fixed |

## Indexes

| Page | Date | Status |
|---|---|---|
| [A cursor resumed on a half-built index](indexes/bug-cursor_resumes_on_half_built_index.md) | 2027-01-05 | fixed |
| [A global index lost a keeper's entries for good](indexes/bug-global-index-copied-from-a-successor.md) | 2027-01-05 | fixed |
| [A refused `createIndexes` left its TTL index](indexes/bug-refused_create_indexes_leaves_a_ttl_index.md) | 2027-01-05 | fixed |
| [An aborted transaction left its index behind](indexes/bug-aborted_transaction_leaves_its_index.md) | 2027-01-05 | fixed |
| [One insert logged its collection's definition 63 times](indexes/bug-one_insert_logs_its_definition_for_each_index.md) | 2027-01-05 | fixed |
| [Two entries of a global index that collided hid a document](indexes/bug-colliding_entries_hide_a_document.md) | 2027-01-05 | fixed |
| [`$out` threw away its target's new index and validator](indexes/bug-out_discards_new_unique_index.md) | 2027-01-05 | fixed |
| [`createIndexes` was told that it had failed, though its index lived on in another database](indexes/bug-create_indexes_misses_an_heir_in_another_database.md) | 2027-01-05 | fixed |
| [A `commitQuorum` of four was accepted by a group of three](indexes/bug-commit_quorum_above_a_groups_size_is_accepted.md) | 2027-01-09 | fixed |
| [A conversion in a mixed cluster said unique, and was not](indexes/bug-conversion_in_a_mixed_cluster_says_unique_and_is_not.md) | 2027-01-09 | fixed |
| [A deletion after the upgrade left index entries behind](indexes/bug-deletion_after_an_upgrade_leaves_index_entries_behind.md) | 2027-01-09 | fixed |
| [A duplicate key error named a free value](indexes/bug-duplicate_key_error_names_a_free_value.md) | 2027-01-09 | fixed |
| [A hashed index expired documents](indexes/bug-hashed_ttl_index_deletes_what_mongodb_keeps.md) | 2027-01-09 | fixed |
| [A hinted index of two places lost matches](indexes/bug-hinted_index_of_two_places_loses_matches.md) | 2027-01-09 | fixed |
| [A hinted special index lost matches](indexes/bug-hinted_wildcard_index_loses_matches.md) | 2027-01-09 | fixed |
| [A leftover copy of a named TTL index went on deleting](indexes/bug-leftover_copy_of_a_named_ttl_index_goes_on_deleting.md) | 2027-01-09 | fixed |
| [A move back failed a snapshot's hinted read](indexes/bug-move_back_fails_a_snapshots_hinted_read.md) | 2027-01-09 | fixed |
| [A new shard key passed `prepareUnique`](indexes/bug-new_shard_key_passes_prepare_unique.md) | 2027-01-09 | fixed |
| [A refused conversion expired another collection's documents](indexes/bug-refused_conversion_expires_another_collections_documents.md) | 2027-01-09 | fixed |
| [A repeated conversion dropped the only unique index](indexes/bug-repeated_conversion_drops_the_only_unique_index.md) | 2027-01-09 | fixed |
| [A search changed its meaning when its index was replaced](indexes/bug-text_cursor_ends_early_when_its_index_is_replaced.md) | 2027-01-09 | fixed |
| [A search missed the words around a middle dot](indexes/bug-text_search_misses_words_around_a_middle_dot.md) | 2027-01-09 | fixed |
| [A snapshot lost a document once its index was made unique](indexes/bug-snapshot_loses_a_document_once_its_index_is_made_unique.md) | 2027-01-09 | fixed |
| [A text index read the language of an unindexed subdocument](indexes/bug-text_index_reads_the_language_of_an_unindexed_subdocument.md) | 2027-01-09 | fixed |
| [A time series refused a hint by time](indexes/bug-hint_by_time_is_refused_in_a_time_series.md) | 2027-01-09 | fixed |
| [A transaction's nearest places changed with their index](indexes/bug-transactions_nearest_places_change_with_their_index.md) | 2027-01-09 | fixed |
| [A transaction's text search changed with its index](indexes/bug-transactions_text_search_changes_with_its_index.md) | 2027-01-09 | fixed |
| [An aborted transaction's indexes stayed, if another router had looked first](indexes/bug-aborted_index_stays_if_another_router_looked_first.md) | 2027-01-09 | fixed |
| [An index dropped during its conversion went on expiring](indexes/bug-index_dropped_during_its_conversion_goes_on_expiring.md) | 2027-01-09 | fixed |
| [An index misses shapes that are millimetres apart across a cell's edge](indexes/bug-index_misses_lines_that_touch_across_a_cells_edge.md) | 2027-01-09 | fixed |
| [An interrupted conversion kept the old lifetime](indexes/bug-interrupted_conversion_keeps_the_old_lifetime.md) | 2027-01-09 | fixed |
| [An old primary hid a document from a snapshot after a conversion](indexes/bug-old_primary_hides_a_document_from_a_snapshot_after_a_conversion.md) | 2027-01-09 | fixed |
| [An old router hid a converted index, and dropped its lifetime](indexes/bug-old_router_hides_a_converted_index_and_drops_its_lifetime.md) | 2027-01-09 | fixed |
| [An open transaction passed `prepareUnique`](indexes/bug-open_transaction_passes_prepare_unique.md) | 2027-01-09 | fixed |
| [An unused index put a capped collection out of order](indexes/bug-unused_index_puts_a_capped_collection_out_of_order.md) | 2027-01-09 | fixed |
| [Dropping a `2d` index kills the cursors of another geospatial index](indexes/bug-dropping_a_2d_index_kills_cursors_of_another_index.md) | 2027-01-09 | fixed |
| [Making an index unique undid a longer lifetime](indexes/bug-unique_conversion_undoes_a_longer_lifetime.md) | 2027-01-09 | fixed |
| [`collMod` killed open cursors](indexes/bug-coll_mod_kills_open_cursors.md) | 2027-01-09 | fixed |
| [`createIndexes` with `prepareUnique` did nothing](indexes/bug-create_index_with_prepare_unique_does_nothing.md) | 2027-01-09 | fixed |
| [`explain` showed an index that a view's reader did not get](indexes/bug-explain_shows_an_index_that_a_views_reader_does_not_get.md) | 2027-01-09 | fixed |
| [`validate` called a sound capped collection invalid](indexes/bug-validate_calls_a_sound_capped_collection_invalid.md) | 2027-01-09 | fixed |
| [A TTL index named like a conversion never expired](indexes/bug-ttl_index_named_like_a_conversion_never_expires.md) | 2027-01-10 | fixed |
| [A build that meets a duplicate says that a group lost the index](indexes/bug-build_that_meets_a_duplicate_says_that_a_group_lost_the_index.md) | 2027-01-10 | fixed |
| [A capped collection's index ordered ties by `_id`](indexes/bug-capped_collections_index_orders_ties_by_id.md) | 2027-01-10 | fixed |
| [A duplicate that a vouched disk brought back was only logged](indexes/bug-vouched_duplicate_is_only_logged.md) | 2027-01-10 | fixed |
| [A global index on `_id` said ok and did nothing](indexes/bug-global_index_on_id_says_ok_and_does_nothing.md) | 2027-01-10 | fixed |
| [A partial index of 0.3.0 missed places after the upgrade](indexes/bug-partial_index_of_the_last_release_misses_places_after_the_upgrade.md) | 2027-01-10 | fixed |
| [A text index of 0.3.0 went on missing words](indexes/bug-text_index_of_an_earlier_release_misses_words.md) | 2027-01-10 | fixed |
| [A transaction's batch blames the wrong duplicate](indexes/bug-transactions_batch_blames_the_wrong_duplicate.md) | 2027-01-10 | fixed |
| [An `updateMany` meets a false duplicate under a collated or multikey index](indexes/bug-update_many_meets_a_false_duplicate_under_a_collated_or_multikey_index.md) | 2027-01-10 | fixed |
| [An `updateMany` that closes a gap meets a false duplicate](indexes/bug-update_many_that_closes_a_gap_meets_a_false_duplicate.md) | 2027-01-10 | fixed |

## Limits

| Page | Date | Status |
|---|---|---|
| [A machine restored with its memory loses writes](limits/bug-machine_restored_with_its_memory.md) | 2027-01-05 | partly fixed |
| [A parcel of sessions deposed a primary](limits/bug-parcel_of_sessions_deposes_a_primary.md) | 2027-01-05 | fixed |
| [A relay dropped large messages](limits/bug-relay_drops_large_messages.md) | 2027-01-05 | fixed |
| [A request that stopped one primary was given to the next](limits/bug-relayed_request_stops_two_primaries.md) | 2027-01-05 | fixed |
| [A transaction overwrote an acknowledged update after reading a limited cursor](limits/bug-lost_update_after_limited_cursor.md) | 2027-01-05 | fixed |
| [A transaction's second update of a document stopped its primary](limits/bug-second_update_of_a_document_stops_a_primary.md) | 2027-01-05 | fixed |
| [Aborted transactions kept huge errors](limits/bug-aborted_transactions_keep_huge_errors.md) | 2027-01-05 | fixed |
| [Carrying out one decision deposed every primary](limits/bug-one_decision_deposes_every_primary.md) | 2027-01-05 | fixed |
| [Costly TTL indexes froze every router](limits/bug-costly_ttl_indexes_freeze_every_router.md) | 2027-01-05 | fixed |
| [Costly TTL indexes in many databases kept a group busy](limits/bug-costly_ttl_indexes_keep_a_group_busy.md) | 2027-01-05 | fixed |
| [Costly validators made every election last for 20 s](limits/bug-costly_validators_prolong_every_election.md) | 2027-01-05 | fixed |
| [Failed multi-updates filled a router](limits/bug-failed_multi_updates_fill_a_router.md) | 2027-01-05 | fixed |
| [Large definitions filled every primary](limits/bug-large_definitions_fill_every_primary.md) | 2027-01-05 | fixed |
| [Large entries held up heartbeats](limits/bug-large_entries_hold_up_heartbeats.md) | 2027-01-05 | fixed |
| [Large receipts deposed a primary](limits/bug-large_receipts_depose_a_primary.md) | 2027-01-05 | fixed |
| [Large replies starved other requests](limits/bug-large_replies_starve_other_requests.md) | 2027-01-05 | fixed |
| [Large validators filled every router](limits/bug-large_validators_fill_every_router.md) | 2027-01-05 | fixed |
| [Long `_id`s swelled a member's memory](limits/bug-long_ids_swell_a_members_memory.md) | 2027-01-05 | fixed |
| [Long batches' receipts deposed a primary](limits/bug-long_batches_receipts_depose_a_primary.md) | 2027-01-05 | fixed |
| [Long index keys stayed in every member's memory](limits/bug-long_index_keys_stay_in_every_members_memory.md) | 2027-01-05 | fixed |
| [Making a key escaped the work budget](limits/bug-encoding_a_key_escapes_the_work_budget.md) | 2027-01-05 | fixed |
| [One `createIndexes` froze a router](limits/bug-create_indexes_freezes_a_router.md) | 2027-01-05 | fixed |
| [One `find` beside prepared increments stopped a primary](limits/bug-find_beside_prepared_increments_stops_a_primary.md) | 2027-01-05 | fixed |
| [One deep update destroyed a group](limits/bug-one_deep_update_destroys_a_group.md) | 2027-01-05 | fixed |
| [Open transactions filled a primary's memory](limits/bug-open_transactions_fill_a_primary.md) | 2027-01-05 | fixed |
| [Pipelined commands froze a router](limits/bug-pipelined_commands_freeze_a_router.md) | 2027-01-05 | fixed |
| [Prepared transactions deposed every successor](limits/bug-prepared_transactions_depose_every_successor.md) | 2027-01-05 | fixed |
| [Reads that waited for prepared increments froze the new primary](limits/bug-prepared_increments_freeze_the_new_primary.md) | 2027-01-05 | fixed |
| [Shard keys of tiny decimals deposed a primary](limits/bug-costly_shard_keys_depose_a_primary.md) | 2027-01-05 | fixed |
| [Small validators filled every primary](limits/bug-small_validators_fill_every_primary.md) | 2027-01-05 | fixed |
| [Ten costly partial indexes kept a group electing](limits/bug-costly_partial_indexes_depose_every_primary.md) | 2027-01-05 | fixed |
| [A request that never ended took a second worker](limits/bug-resent_request_takes_a_second_worker.md) | 2027-01-08 | fixed |
| [Long turns were taken for a slow disk](limits/bug-long_turns_are_taken_for_a_slow_disk.md) | 2027-01-08 | fixed |
| [A `distinct` that fitted a reply was refused](limits/bug-distinct_that_fits_a_reply_is_refused.md) | 2027-01-09 | fixed |
| [A backup of 0.3.0 was refused for a megabyte of collated text](limits/bug-last_releases_backup_is_refused_for_a_megabyte_of_collated_text.md) | 2027-01-09 | fixed |
| [A batch of sorting pushes deposed a primary](limits/bug-batch_of_sorting_pushes_deposes_a_primary.md) | 2027-01-09 | fixed |
| [A capped collection refused a document of 16 MiB](limits/bug-capped_collection_refuses_a_document_of_16_mib.md) | 2027-01-09 | fixed |
| [A collated `$in` failed on one large document](limits/bug-collated_in_fails_on_one_large_document.md) | 2027-01-09 | fixed |
| [A collated filter over combining marks deposed a primary](limits/bug-collated_filter_over_combining_marks_deposes_a_primary.md) | 2027-01-09 | fixed |
| [A cursor that a write read to its end ignored its `maxTimeMS`](limits/bug-drained_cursor_ignores_its_time_limit.md) | 2027-01-09 | fixed |
| [A dozen collated finds stopped a group's writes](limits/bug-dozen_collated_finds_stop_a_groups_writes.md) | 2027-01-09 | fixed |
| [A drain of small hashed collections froze a router](limits/bug-drain_of_small_hashed_collections_freezes_a_router.md) | 2027-01-09 | fixed |
| [A filtered stream with a very short wait never passes a large transaction when memory is short](limits/bug-filtered_stream_never_passes_a_long_transaction_when_memory_is_short.md) | 2027-01-09 | fixed |
| [A filtered stream with lookups froze its router](limits/bug-filtered_stream_with_lookups_freezes_a_router.md) | 2027-01-09 | fixed |
| [A large insert was blamed for an election](limits/bug-large_insert_is_blamed_for_an_election.md) | 2027-01-09 | fixed |
| [A large transaction deposed its primary](limits/bug-large_transaction_deposes_its_primary.md) | 2027-01-09 | fixed |
| [A large update with images deposed a primary of five](limits/bug-large_update_with_images_deposes_a_primary_of_five.md) | 2027-01-09 | fixed |
| [A long list in no order deposed a primary](limits/bug-long_list_in_a_later_match_deposes_a_primary.md) | 2027-01-09 | fixed |
| [A tangled polygon filled a server's memory](limits/bug-tangled_polygon_fills_a_servers_memory.md) | 2027-01-09 | fixed |
| [An insert that timed out left a capped collection past its cap](limits/bug-timed_out_insert_leaves_a_capped_collection_past_its_cap.md) | 2027-01-09 | fixed |
| [An undone upgrade leaves a rule that 0.3.0 cannot parse](limits/bug-undone_upgrade_leaves_a_rule_that_stops_writes_and_backups.md) | 2027-01-09 | fixed |
| [An undone upgrade left a capped document that stopped backups](limits/bug-undone_upgrade_leaves_a_capped_document_that_stops_backups.md) | 2027-01-09 | fixed |
| [An undone upgrade left a polygon that 0.3.0 could not read](limits/bug-undone_upgrade_leaves_a_polygon_that_stops_queries_and_backups.md) | 2027-01-09 | fixed |
| [An update by a long list freezes a router](limits/bug-update_by_a_long_list_freezes_a_router.md) | 2027-01-09 | fixed |
| [Batches that waited for one lock stopped a group's other writes](limits/bug-batches_waiting_for_one_lock_stop_a_groups_other_writes.md) | 2027-01-09 | fixed |
| [Checking one command's rights froze a router](limits/bug-checking_rights_freezes_a_router.md) | 2027-01-09 | fixed |
| [Granting roles escaped a database's room for users](limits/bug-granting_roles_escapes_a_databases_room_for_users.md) | 2027-01-09 | fixed |
| [Large requests waited unevenly](limits/bug-large-requests-wait-unevenly.md) | 2027-01-09 | fixed |
| [On two crowded cores a large transaction deposes its primary](limits/bug-large_transaction_deposes_its_primary_on_two_crowded_cores.md) | 2027-01-09 | open |
| [One collated string deposed a primary](limits/bug-one_collated_string_deposes_a_primary.md) | 2027-01-09 | fixed |
| [One large event filled a router's memory](limits/bug-one_large_event_fills_a_routers_memory.md) | 2027-01-09 | fixed |
| [One polygon stopped every primary](limits/bug-one_polygon_stops_every_primary.md) | 2027-01-09 | fixed |
| [Open transactions' reads filled a router](limits/bug-open_transactions_reads_fill_a_router.md) | 2027-01-09 | fixed |
| [Some shapes that 0.3.0 indexed are refused](limits/bug-shapes_that_the_last_release_indexed_are_refused.md) | 2027-01-09 | fixed |
| [Streams that caught up together stopped a group](limits/bug-streams_that_catch_up_together_stop_the_group.md) | 2027-01-09 | fixed |
| [Streams were ended for memory that they shared](limits/bug-streams_die_for_memory_that_they_share.md) | 2027-01-09 | fixed |
| [Tailable cursors escaped the limit on memory](limits/bug-tailable_cursors_escape_the_limit_on_memory.md) | 2027-01-09 | fixed |
| [The users of a large role kept an idle router stalled](limits/bug-users_of_a_large_role_keep_a_router_stalled.md) | 2027-01-09 | fixed |
| [Transactions' cursors filled a router once they wrote](limits/bug-transactions_cursors_fill_a_router_once_they_write.md) | 2027-01-09 | fixed |
| [Writes that waited for a lock filled a primary](limits/bug-writes_that_wait_for_a_lock_fill_a_primary.md) | 2027-01-09 | fixed |
| [Writes that waited for one lock left other deadlocks unbroken](limits/bug-writes_waiting_for_one_lock_leave_other_deadlocks_unbroken.md) | 2027-01-09 | fixed |
| [Writes that waited for one lock shut out large documents](limits/bug-writes_waiting_for_one_lock_shut_out_large_documents.md) | 2027-01-09 | fixed |
| [`rolesInfo` froze a router and filled its memory](limits/bug-roles_info_freezes_a_router_and_fills_its_memory.md) | 2027-01-09 | fixed |
| [A first rush of costly writes was let in whole](limits/bug-first_rush_of_costly_writes_is_let_in_whole.md) | 2027-01-10 | fixed |
| [A rare kind of command starves behind a crowd of its own address](limits/bug-rare_commands_starve_behind_a_crowd_of_their_own_address.md) | 2027-01-10 | fixed |

## Lost groups

| Page | Date | Status |
|---|---|---|
| [A catalog that was vouched for on old disks gave out collection ids again](lost-groups/bug-vouched-catalog-reuses-collection-ids.md) | 2027-01-05 | fixed |
| [A change of shard key that a lost group had refused left a second copy of its document](lost-groups/bug-lost_refusal_copies_a_document.md) | 2027-01-05 | fixed |
| [A handover was undone when its donor was lost](lost-groups/bug-handover-lost-with-its-donor.md) | 2027-01-05 | fixed |
| [A lease vouched for the absence of a twin](lost-groups/bug-lease_vouches_for_an_absent_twin.md) | 2027-01-05 | fixed |
| [A lost group's commits were called aborted](lost-groups/bug-lost_group_calls_its_commits_aborted.md) | 2027-01-05 | fixed |
| [A lost group's word that a collection was empty hid its successor's documents](lost-groups/bug-lost-groups-word-hides-writes.md) | 2027-01-05 | fixed |
| [A read that spanned a loss saw half of a transaction](lost-groups/bug-read-sees-half-across-a-loss.md) | 2027-01-05 | fixed |
| [A retry applied twice after a rename to a forgotten name](lost-groups/bug-rename-to-a-forgotten-name-misses-a-loss.md) | 2027-01-05 | fixed |
| [A retry applied twice, once the group with its receipt was lost](lost-groups/bug-retry_applies_twice_once_its_receipt_is_lost.md) | 2027-01-05 | fixed |
| [A retry under a reused name applied twice after a loss](lost-groups/bug-retry_under_a_reused_name_applies_twice_after_a_loss.md) | 2027-01-05 | fixed |
| [A router that has not heard of a vouching counts forgotten losses](lost-groups/bug-cut_off_router_counts_forgotten_losses.md) | 2027-01-05 | fixed |
| [A second vouching for the same disks used the same terms](lost-groups/bug-second_vouching_reuses_terms.md) | 2027-01-05 | fixed |
| [A vouched catalog forgets a refusal](lost-groups/bug-vouching_forgets_a_refusal.md) | 2027-01-05 | fixed |
| [A vouched sponsor was believed by a router that had not heard its term](lost-groups/bug-vouched-sponsor-is-believed-before-its-term-is-known.md) | 2027-01-05 | fixed |
| [A write that was not retryable applied twice, once its group was lost](lost-groups/bug-plain-write-applies-twice-after-a-loss.md) | 2027-01-05 | fixed |
| [A write that went on without its seats applied twice after a loss](lost-groups/bug-unseated_retry_applies_twice_after_a_loss.md) | 2027-01-05 | fixed |
| [A write that went on without its seats is called aborted after a loss](lost-groups/bug-unseated_write_is_called_aborted_after_a_loss.md) | 2027-01-05 | fixed |
| [Accepting one group's loss aborted an acknowledged transaction in another](lost-groups/bug-lost_group_aborts_an_acknowledged_transaction.md) | 2027-01-05 | fixed |
| [After the loss of a cluster's only group, its commits were called aborted](lost-groups/bug-only_groups_loss_calls_its_commits_aborted.md) | 2027-01-05 | fixed |
| [An ID that is used again after a loss is called aborted](lost-groups/bug-id_used_again_after_a_loss_is_called_aborted.md) | 2027-01-05 | fixed |
| [Half of a transaction committed, once the group that had dropped it was lost](lost-groups/bug-lost_refusal_commits_half_of_a_transaction.md) | 2027-01-05 | fixed |
| [Losses that a vouched catalog had forgotten hid the next one](lost-groups/bug-forgotten-losses-hide-the-next.md) | 2027-01-05 | fixed |
| [Seats stayed wrong after a group had lost its disks](lost-groups/bug-seats-after-lost-disks.md) | 2027-01-05 | fixed |
| [A prepare of format 29 met the loss of a group](lost-groups/bug-one_round_prepare_meets_a_loss.md) | 2027-01-08 | fixed |
| [An ID that was called aborted begins again after a loss](lost-groups/bug-refused_id_begins_again_after_a_loss.md) | 2027-01-08 | partly fixed |
| [Vouching as advised left the group down](lost-groups/bug-vouching_as_advised_leaves_the_group_down.md) | 2027-01-08 | fixed |
| [A `$merge` across a move and a loss succeeded with a part](lost-groups/bug-merge_across_a_move_and_a_loss_succeeds_with_a_part.md) | 2027-01-09 | fixed |
| [A backup called a write that was reported late aborted](lost-groups/bug-backup_calls_a_write_that_was_reported_late_aborted.md) | 2027-01-09 | fixed |
| [A backup left out a range whose move the catalog had forgotten](lost-groups/bug-backup_leaves_out_a_range_whose_move_the_catalog_forgot.md) | 2027-01-09 | fixed |
| [A catalog that forgot a removal was never reconciled](lost-groups/bug-catalog_that_forgot_a_removed_group_is_never_reconciled.md) | 2027-01-09 | fixed |
| [A collection that a vouched catalog had forgotten stayed out of reach](lost-groups/bug-collection_that_a_vouched_catalog_forgot_stays_out_of_reach.md) | 2027-01-09 | fixed |
| [A dead router's sessions cannot write after a loss](lost-groups/bug-dead_routers_sessions_cannot_write_after_a_loss.md) | 2027-01-09 | fixed |
| [A global index missed healthy groups' documents after a vouching](lost-groups/bug-global_index_misses_healthy_groups_documents_after_a_vouching.md) | 2027-01-09 | fixed |
| [A group that was once vouched for never spoke for a view again](lost-groups/bug-vouched_group_never_speaks_for_a_view.md) | 2027-01-09 | fixed |
| [A lost group with two replaced members could not be formed again](lost-groups/bug-lost_group_with_two_replaced_members_cannot_be_formed_again.md) | 2027-01-09 | fixed |
| [A lost group's restore made later commits unknown](lost-groups/bug-lost_group_restore_makes_later_commits_unknown.md) | 2027-01-09 | fixed |
| [A move that the catalog adopted late deleted writes made after a vouching](lost-groups/bug-late_adoption_of_a_move_deletes_writes_made_after_vouching.md) | 2027-01-09 | fixed |
| [A new router calls a lost commit aborted](lost-groups/bug-new_router_calls_a_lost_commit_aborted.md) | 2027-01-09 | fixed |
| [A refill loses a unique index to the documents that it replaces](lost-groups/bug-refill_loses_a_unique_index_to_the_documents_that_it_replaces.md) | 2027-01-09 | fixed |
| [A repair from an archive in two steps left commits unknown](lost-groups/bug-lost_group_restore_from_an_archive_in_two_steps_leaves_commits_unknown.md) | 2027-01-09 | fixed |
| [A repair overlooked a second lost group that had been removed](lost-groups/bug-repair_overlooks_a_second_lost_group_that_was_removed.md) | 2027-01-09 | fixed |
| [A replayed transaction makes a later commit aborted](lost-groups/bug-replayed_transaction_makes_a_later_commit_aborted.md) | 2027-01-09 | fixed |
| [A retry applies twice after the only group is lost](lost-groups/bug-retry_applies_twice_after_the_only_group_is_lost.md) | 2027-01-09 | fixed |
| [A retry ran again though its router had reported it](lost-groups/bug-retry_runs_again_though_its_router_has_reported_it.md) | 2027-01-09 | fixed |
| [A retry that only a dead router knew of runs again](lost-groups/bug-retry_known_only_to_a_dead_router_runs_again.md) | 2027-01-09 | open |
| [A router that was cut off called a new transaction unknown](lost-groups/bug-cut_off_router_calls_a_new_transaction_unknown_after_a_loss.md) | 2027-01-09 | fixed |
| [A second restore of a lost group passed over a new doubt](lost-groups/bug-lost_group_restore_run_again_skips_a_doubt_in_silence.md) | 2027-01-09 | fixed |
| [A slow router calls a restored commit transient](lost-groups/bug-restored_commit_is_called_transient_by_a_slow_router.md) | 2027-01-09 | fixed |
| [A snapshot from before a loss missed a new collection](lost-groups/bug-snapshot_from_before_a_loss_misses_a_new_collection.md) | 2027-01-09 | fixed |
| [A status turns from committed to aborted after a loss](lost-groups/bug-status_turns_from_committed_to_aborted_after_a_loss.md) | 2027-01-09 | fixed |
| [A stopped router's sessions cannot write after a loss](lost-groups/bug-stopped_routers_sessions_cannot_write_after_a_loss.md) | 2027-01-09 | fixed |
| [A token from a lost history skipped writes after a vouching](lost-groups/bug-token_from_lost_history_skips_writes_after_vouching.md) | 2027-01-09 | fixed |
| [A transaction that was lost whole stayed committed on its router](lost-groups/bug-lost_group_restore_leaves_an_erased_transaction_committed.md) | 2027-01-09 | fixed |
| [A vouched catalog reported a retention that the groups did not keep](lost-groups/bug-vouched_catalog_reports_a_retention_that_groups_do_not_keep.md) | 2027-01-09 | fixed |
| [A vouched catalog that forgot a group's removal makes no collection](lost-groups/bug-catalog_that_forgot_a_removed_group_makes_no_collection.md) | 2027-01-09 | fixed |
| [A vouched catalog that had missed an index failed its collection](lost-groups/bug-vouched_catalog_that_missed_an_index_fails_its_collection.md) | 2027-01-09 | fixed |
| [A vouched group deletes the last copies of a range that came back](lost-groups/bug-vouched_group_deletes_the_last_copies_of_a_range_that_came_back.md) | 2027-01-09 | fixed |
| [A vouched group lacks a range that it forgot receiving](lost-groups/bug-vouched_recipient_lacks_a_range_that_it_forgot_receiving.md) | 2027-01-09 | fixed |
| [A vouched group showed the stale copies that it had kept](lost-groups/bug-vouched_group_shows_the_stale_copies_that_it_had_kept.md) | 2027-01-09 | fixed |
| [A vouched group that recorded changes waited for a transaction in doubt](lost-groups/bug-vouched_group_that_records_changes_waits_for_a_transaction_in_doubt.md) | 2027-01-09 | fixed |
| [A vouched group waited for another, if a sharding was unfinished](lost-groups/bug-vouched_group_serves_nothing_while_another_group_is_down.md) | 2027-01-09 | fixed |
| [A vouching doubled a range that had moved](lost-groups/bug-vouching_doubles_a_range_that_had_moved.md) | 2027-01-09 | fixed |
| [A vouching left a unique index unenforced](lost-groups/bug-vouching_leaves_a_unique_index_unenforced.md) | 2027-01-09 | fixed |
| [A whole restore left its own commits unknown](lost-groups/bug-whole_restore_after_a_lost_groups_leaves_its_commits_unknown.md) | 2027-01-09 | fixed |
| [A write after a vouching went into a dropped collection](lost-groups/bug-write_after_vouching_goes_into_a_dropped_collection.md) | 2027-01-09 | fixed |
| [A write at a snapshot from before a loss sees half of a transaction](lost-groups/bug-write_at_a_snapshot_from_before_a_loss_sees_half.md) | 2027-01-09 | fixed |
| [After a vouched catalog, a vouched group waits for every other (a limit: no fix is safe)](lost-groups/bug-vouched_group_waits_for_every_group_after_a_vouched_catalog.md) | 2027-01-09 | fixed |
| [An `$out` across a loss replaced its target with a part](lost-groups/bug-out_across_a_loss_replaces_its_target_with_a_part.md) | 2027-01-09 | fixed |
| [An adopted global index lacked a vouched group's entries](lost-groups/bug-adopted_global_index_lacks_a_vouched_groups_entries.md) | 2027-01-09 | fixed |
| [An archive went on with no gap after a vouching, and could not be restored](lost-groups/bug-archive_cannot_be_restored_after_vouching_with_no_gap.md) | 2027-01-09 | fixed |
| [An open stream skipped writes after a vouching](lost-groups/bug-open_stream_skips_writes_after_vouching.md) | 2027-01-09 | fixed |
| [An upgrade turns aborted into unknown](lost-groups/bug-upgrade_turns_aborted_into_unknown.md) | 2027-01-09 | fixed |
| [Nothing named the way out of endless unknown outcomes](lost-groups/bug-routers_death_long_after_a_loss_hangs_a_new_transaction.md) | 2027-01-09 | fixed |
| [One damaged byte discarded all the given-up writes](lost-groups/bug-one_damaged_byte_discards_all_given_up_writes.md) | 2027-01-09 | fixed |
| [One key that moves back costs a vouched group the whole range](lost-groups/bug-one_key_that_moves_back_costs_a_vouched_group_the_whole_range.md) | 2027-01-09 | fixed |
| [Recording that was always on stopped after a vouching](lost-groups/bug-always_on_recording_stops_after_vouching.md) | 2027-01-09 | fixed |
| [Restoring one collection turned aborted into unknown](lost-groups/bug-restore_of_one_collection_turns_aborted_into_unknown.md) | 2027-01-09 | fixed |
| [Sharding an emptied collection said that writes were given up](lost-groups/bug-sharding_an_emptied_collection_says_writes_were_given_up.md) | 2027-01-09 | fixed |
| [The catalog's election just after a loss stalled healthy groups](lost-groups/bug-catalog_election_just_after_a_loss_stalls_healthy_groups.md) | 2027-01-09 | fixed |
| [The end of a reservation makes a lost write look new](lost-groups/bug-ended_reservations_make_a_lost_write_look_new.md) | 2027-01-09 | fixed |
| [The repair of one collection called half of a transaction committed](lost-groups/bug-lost_group_restore_of_one_collection_calls_half_committed.md) | 2027-01-09 | fixed |
| [The restore of a copy called a lost transaction committed](lost-groups/bug-restore_of_a_copy_calls_a_lost_transaction_committed.md) | 2027-01-09 | fixed |
| [Vouching for a disk from before `finalize` left its group at the old format](lost-groups/bug-vouching_undoes_a_finalised_upgrade.md) | 2027-01-09 | fixed |
| [Vouching for both ends of a move deleted the last copy of a range](lost-groups/bug-vouching_for_both_ends_of_a_move_deletes_the_last_copy.md) | 2027-01-09 | fixed |
| [`cluster down` made its routers count as killed](lost-groups/bug-cluster_down_makes_its_routers_count_as_killed.md) | 2027-01-09 | fixed |
| [`given-up` called moved documents deleted](lost-groups/bug-given_up_calls_moved_documents_deleted.md) | 2027-01-09 | fixed |
| [A backup omits a lost range of a collection that is dropped meanwhile](lost-groups/bug-backup_omits_a_lost_range_of_a_collection_dropped_meanwhile.md) | 2027-01-10 | fixed |
| [A backup omits a range that a vouched image lacks](lost-groups/bug-backup_omits_a_range_that_a_vouched_image_lacks.md) | 2027-01-10 | fixed |
| [A lost group's restore doubled a key until an upgrade was finalised](lost-groups/bug-lost_group_restore_doubles_a_key_until_finalize.md) | 2027-01-10 | fixed |
| [A lost group's restore refuses the backup that its cluster was restored from (open)](lost-groups/bug-lost_group_restore_refuses_the_backup_that_its_cluster_was_restored_from.md) | 2027-01-10 | open |
| [A lost group's restore stored a document twice](lost-groups/bug-lost_group_restore_stores_a_document_twice.md) | 2027-01-10 | fixed |
| [A lost group's restore undid a deletion in another group](lost-groups/bug-lost_group_restore_undoes_a_deletion_in_another_group.md) | 2027-01-10 | fixed |
| [A lost group's restore undid deletions that were made while it ran](lost-groups/bug-lost_group_restore_undoes_deletions_made_while_it_runs.md) | 2027-01-10 | fixed |
| [A member that dies during a move is vouched for](lost-groups/bug-member_that_dies_during_a_move_is_vouched_for.md) | 2027-01-10 | fixed |
| [A prepare of format 29 was taken on unsettled](lost-groups/bug-prepare_of_format_29_is_taken_on_unsettled.md) | 2027-01-10 | fixed |
| [A retry ran twice once a range's loss was accepted](lost-groups/bug-retry_runs_twice_after_a_range_is_lost.md) | 2027-01-10 | fixed |
| [A vouched catalog forgets a group's key zones](lost-groups/bug-vouched_catalog_forgets_a_groups_zones.md) | 2027-01-10 | fixed |
| [A vouched disk brings an array back into a refined shard key](lost-groups/bug-vouched_disk_has_an_array_in_a_refined_key.md) | 2027-01-10 | fixed |
| [A vouched disk hides a duplicate under a converted index](lost-groups/bug-vouched_disk_hides_a_duplicate_under_a_converted_index.md) | 2027-01-10 | fixed |
| [A vouched group sweeps a document whose former key has moved](lost-groups/bug-vouched_group_sweeps_a_document_whose_former_key_has_moved.md) | 2027-01-10 | fixed |
| [A vouched image from before a move serves the range as empty](lost-groups/bug-vouched_image_from_before_a_move_serves_the_range_as_empty.md) | 2027-01-10 | fixed |
| [A vouched recipient lacks what a removed group sent it](lost-groups/bug-vouched_recipient_lacks_what_a_removed_group_sent_it.md) | 2027-01-10 | fixed |
| [A vouching drops a unique index everywhere](lost-groups/bug-vouching_drops_a_unique_index_everywhere.md) | 2027-01-10 | fixed |
| [An early vouching was accepted, and left no primary](lost-groups/bug-early_vouching_is_accepted_and_leaves_no_primary.md) | 2027-01-10 | fixed |
| [An upgrade from format 29 strands a cluster that has a prepare](lost-groups/bug-upgrade_from_format_29_strands_a_cluster_with_a_prepare.md) | 2027-01-10 | fixed |
| [The broken index of a unique shard key stops writes for good](lost-groups/bug-broken_index_of_a_unique_shard_key_stops_writes_for_good.md) | 2027-01-10 | fixed |

## Operations

| Page | Date | Status |
|---|---|---|
| [A commit's first vote left its other groups unattended](operations/bug-first-vote-leaves-the-other-groups-unattended.md) | 2027-01-05 | fixed |
| [A deep comment hid a router from `killOp`](operations/bug-deep_comment_hides_a_router_from_kill_op.md) | 2027-01-05 | fixed |
| [A group that replaced a lost one answered for times before it was formed](operations/bug-successor-answers-for-an-earlier-time.md) | 2027-01-05 | fixed |
| [A group told of all its collections in one message](operations/bug-usage-unpaged.md) | 2027-01-05 | fixed |
| [A new client got errors from a restart](operations/bug-new_client_gets_errors_from_a_restart.md) | 2027-01-05 | fixed |
| [A reader cut a router off from a group](operations/bug-reader_cuts_a_router_off_from_a_group.md) | 2027-01-05 | fixed |
| [A stalled change gave a lost group's successor a stale definition](operations/bug-stalled_change_misleads_a_successor.md) | 2027-01-05 | fixed |
| [Three expressions answered as MongoDB 6.0, to clients that were told 8.0](operations/bug-announces-8-and-follows-6.md) | 2027-01-05 | fixed |
| [A closing router attracted new clients](operations/bug-closing_router_attracts_new_clients.md) | 2027-01-09 | fixed |
| [A cluster never started after a shrink by `--uri`](operations/bug-cluster_never_starts_after_a_shrink_by_uri.md) | 2027-01-09 | fixed |
| [A cut-off router's handshake fails Java's transactions](operations/bug-cut_off_routers_handshake_fails_javas_transactions.md) | 2027-01-09 | fixed |
| [A cut-off router's stream stayed silent](operations/bug-cut_off_routers_stream_stays_silent.md) | 2027-01-09 | fixed |
| [A dead or slow newcomer kept a slow primary in the lead](operations/bug-newcomer_keeps_a_slow_primary_in_the_lead.md) | 2027-01-09 | fixed |
| [A failed turning on of logins stranded restarted members](operations/bug-failed_turning_on_of_logins_strands_restarted_members.md) | 2027-01-09 | fixed |
| [A flipped bit made a node ignore live settings](operations/bug-flipped_bit_makes_a_node_ignore_live_settings.md) | 2027-01-09 | fixed |
| [A load-balanced client never left a cut-off router](operations/bug-load_balanced_client_never_leaves_a_cut_off_router.md) | 2027-01-09 | fixed |
| [A longer drain fails a polling PyMongo in a rolling restart](operations/bug-longer_drain_fails_a_polling_pymongo_in_a_rolling_restart.md) | 2027-01-09 | fixed |
| [A mistyped `secrets_dir` stayed saved, and stranded a member](operations/bug-mistyped_secrets_dir_stays_saved_and_strands_a_member.md) | 2027-01-09 | fixed |
| [A pipeline that was too long was refused only after ten seconds](operations/bug-long_pipeline_is_refused_only_after_its_lookups.md) | 2027-01-09 | fixed |
| [A quiet router left before a polling driver knew](operations/bug-quiet_router_leaves_before_a_polling_driver_knows.md) | 2027-01-09 | fixed |
| [A quiet router left while streaming drivers still chose it](operations/bug-quiet_router_leaves_while_streaming_drivers_still_choose_it.md) | 2027-01-09 | fixed |
| [A quiet router refused a driver that it had never steered](operations/bug-quiet_router_refuses_a_driver_that_it_never_steered.md) | 2027-01-09 | fixed |
| [A reload accepted a certificate that could not answer](operations/bug-reload_accepts_a_certificate_that_cannot_answer.md) | 2027-01-09 | fixed |
| [A reload accepted a certificate that was no member's](operations/bug-reload_accepts_a_certificate_that_is_no_members.md) | 2027-01-09 | fixed |
| [A restart from another directory left a member stopped](operations/bug-restart_from_another_directory_leaves_a_member_stopped.md) | 2027-01-09 | fixed |
| [A restart refused a cut-off router that served nobody](operations/bug-restart_refuses_a_cut_off_router_that_serves_nobody.md) | 2027-01-09 | fixed |
| [A restart stopped the only router that served](operations/bug-restart_stops_the_only_router_that_serves.md) | 2027-01-09 | fixed |
| [A restart that turned on `tls` left the launcher deaf](operations/bug-restart_that_turns_on_tls_leaves_the_launcher_deaf.md) | 2027-01-09 | fixed |
| [A restart was refused once a mark had been deleted](operations/bug-restart_is_refused_once_a_mark_has_been_deleted.md) | 2027-01-09 | fixed |
| [A series that was imported through an old router stopped sorting for good](operations/bug-series_imported_through_an_old_router_stops_sorting_for_good.md) | 2027-01-09 | fixed |
| [A shard key's index took the clustered index's name, and stopped every backup](operations/bug-shard_keys_index_takes_the_clustered_name_and_stops_every_backup.md) | 2027-01-09 | fixed |
| [A stale router ended a stream that could resume elsewhere](operations/bug-stale_router_ends_a_stream_that_could_resume_elsewhere.md) | 2027-01-09 | fixed |
| [A stream that resumed in an outage was not called resumable](operations/bug-stream_that_resumes_in_an_outage_is_not_called_resumable.md) | 2027-01-09 | fixed |
| [An index that was made unique beside its twin stopped every backup](operations/bug-index_made_unique_beside_its_twin_stops_every_backup.md) | 2027-01-09 | fixed |
| [Background work failed unseen](operations/bug-background-work-failed-unseen.md) | 2027-01-09 | fixed |
| [One document under a new text index stopped every backup](operations/bug-one_document_under_a_new_text_index_stops_every_backup.md) | 2027-01-09 | fixed |
| [One router's `replica_set` spread to the others](operations/bug-replica_set_for_one_router_spreads_to_the_others.md) | 2027-01-09 | fixed |
| [Statistics left out a capped collection's limits](operations/bug-statistics_leave_out_a_capped_collections_limits.md) | 2027-01-09 | fixed |
| [The `create` event of a time series could not be replayed](operations/bug-create_event_of_a_time_series_cannot_be_replayed.md) | 2027-01-09 | fixed |
| [The second router of a rolling restart fails Node's driver if it polls](operations/bug-second_router_of_a_rolling_restart_fails_a_polling_driver.md) | 2027-01-09 | fixed |
| [`$geoNear` ignored a pair's third number](operations/bug-geo_near_ignores_a_third_number.md) | 2027-01-09 | fixed |
| [`$top` took a number in its order for a position](operations/bug-top_takes_a_number_for_a_position.md) | 2027-01-09 | fixed |
| [`cluster start` exited 0 for a process that could not start](operations/bug-cluster_start_exits_0_for_a_node_that_cannot_start.md) | 2027-01-09 | fixed |
| [`cluster up` ignored settings while the cluster ran](operations/bug-cluster_up_ignores_settings_while_the_cluster_runs.md) | 2027-01-09 | fixed |
| [`node --check` passed settings that no node starts with](operations/bug-node_check_passes_settings_that_no_node_starts_with.md) | 2027-01-09 | fixed |
| [`node --check` took a log for the node's mark](operations/bug-check_takes_a_log_for_the_mark.md) | 2027-01-09 | fixed |
| [A cluster that was wholly down paged nobody](operations/bug-cluster_that_is_wholly_down_pages_nobody.md) | 2027-01-10 | fixed |
| [A cut-off router draws its clients back and fails their writes (open)](operations/bug-cut_off_router_draws_its_clients_back_and_fails_their_writes.md) | 2027-01-10 | open |
| [A refused unique index raised no alert](operations/bug-refused_unique_index_raises_no_alert.md) | 2027-01-10 | fixed |
| [A restart soon after the other router's cut failed writes](operations/bug-rolling_restart_soon_after_a_routers_cut_fails_writes.md) | 2027-01-10 | fixed |
| [A rolling restart ended Go's stream](operations/bug-rolling_restart_ends_gos_stream.md) | 2027-01-10 | fixed |
| [A rolling restart soon after a router's pause failed commands](operations/bug-rolling_restart_soon_after_a_routers_pause_fails_commands.md) | 2027-01-10 | fixed |
| [A short outage ended Go's stream while it handled a batch](operations/bug-short_outage_ends_gos_stream_while_it_handles_a_batch.md) | 2027-01-10 | fixed |
| [A short outage ended streams and transactions behind a load balancer](operations/bug-short_outage_ends_streams_and_transactions_behind_a_load_balancer.md) | 2027-01-10 | fixed |
| [A short outage ended the stream of a busy client](operations/bug-short_outage_ends_the_stream_of_a_busy_client.md) | 2027-01-10 | fixed |
| [A short outage failed Java's transactions that waited for a connection](operations/bug-short_outage_fails_javas_transactions_that_wait_for_a_connection.md) | 2027-01-10 | fixed |
| [A stream with lookups gave no empty batches while a group was away](operations/bug-stream_with_lookups_gives_no_empty_batches_while_a_group_is_away.md) | 2027-01-10 | fixed |
| [After a failover, the lag was the whole log](operations/bug-lag_is_the_whole_log_after_a_failover.md) | 2027-01-10 | fixed |
| [An undone upgrade ignored every live setting after a retention of zero](operations/bug-undone_upgrade_ignores_every_live_setting_after_a_retention_of_zero.md) | 2027-01-10 | fixed |
| [Java's stream ended if it resumed as a short outage began](operations/bug-javas_stream_ends_if_it_resumes_as_a_short_outage_begins.md) | 2027-01-10 | fixed |
| [Node's compressed command never returns after its router is killed (open)](operations/bug-nodes_compressed_command_never_returns_after_its_router_is_killed.md) | 2027-01-10 | open |
| [The default time limit ended a stream in a short outage](operations/bug-default_time_limit_ends_a_stream_in_a_short_outage.md) | 2027-01-10 | fixed |
| [`$currentOp` did not say whose an idle transaction was](operations/bug-idle_transaction_has_no_owner_in_current_op.md) | 2027-01-10 | fixed |
| [`cluster status` exited 0 while a group had no primary](operations/bug-status_exits_0_with_no_primary.md) | 2027-01-10 | fixed |

## Queries

| Page | Date | Status |
|---|---|---|
| [A `$jsonSchema` rule on a dotted name checked nothing](queries/bug-wrong_answers_validators_and_views-dotted-names.md) | 2027-01-05 | fixed |
| [A copied document forgot a removed field's place](queries/bug-copied_document_forgets_a_removed_fields_place.md) | 2027-01-05 | fixed |
| [A decimal `$log` missed whole answers](queries/bug-wrong_answers_expressions-decimal-log.md) | 2027-01-05 | fixed |
| [A field that was removed and set again went last](queries/bug-wrong_answers_admitted-field-order.md) | 2027-01-05 | fixed |
| [A filter that excluded its own shard key lost its receipt](queries/bug-filter_that_excludes_its_own_shard_key.md) | 2027-01-05 | fixed |
| [A find that gave no hint was told that its hint was bad](queries/bug-dropped-index-blamed-on-a-hint.md) | 2027-01-05 | fixed |
| [A hint narrowed a query by another index than it read](queries/bug-hint_by_pattern_narrows_with_another_index.md) | 2027-01-05 | fixed |
| [A request that could match no key waited for one particular group](queries/bug-empty_filter_waits_for_one_group.md) | 2027-01-05 | fixed |
| [A server-made `_id` had a random time](queries/bug-wrong_answers_updates-made-id.md) | 2027-01-05 | fixed |
| [A sparse index missed documents with arrays](queries/bug-wrong_answers_indexes-sparse.md) | 2027-01-05 | fixed |
| [A validator that named `$$NOW` refused every document](queries/bug-validator-that-names-now.md) | 2027-01-05 | fixed |
| [An aggregation put a removed field last](queries/bug-aggregation_forgets_a_removed_fields_place.md) | 2027-01-05 | fixed |
| [An ambiguous hint took the oldest index](queries/bug-wrong_answers_indexes-ambiguous-hint.md) | 2027-01-05 | fixed |
| [An upsert with `$expr` inserted duplicates](queries/bug-wrong_answers_updates-upsert-with-expr.md) | 2027-01-05 | fixed |
| [Date arithmetic was out by an hour, or a millisecond](queries/bug-wrong_answers_dates-arithmetic.md) | 2027-01-05 | fixed |
| [Names that were given twice](queries/bug-wrong_answers_expressions-repeated-names.md) | 2027-01-05 | fixed |
| [Text beyond a decimal's range converted](queries/bug-wrong_answers_expressions-decimal-range.md) | 2027-01-05 | fixed |
| [The calendar ended before 9999-12-31](queries/bug-wrong_answers_dates-last-day.md) | 2027-01-05 | fixed |
| [The sort of one match differs from MongoDB's](queries/bug-sort_of_one_match_differs_from_mongodb.md) | 2027-01-05 | fixed |
| [Writes that MongoDB refuses were carried out](queries/bug-writes-that-mongodb-refuses.md) | 2027-01-05 | fixed |
| [`$currentDate` gave documents the same timestamp](queries/bug-wrong_answers_updates-timestamps.md) | 2027-01-05 | fixed |
| [`$getField` read `$$ROOT`](queries/bug-wrong_answers_expressions-get-field.md) | 2027-01-05 | fixed |
| [`$graphLookup` returned one of two documents that share an `_id`](queries/bug-graph-lookup-drops-twins.md) | 2027-01-05 | fixed |
| [`$merge` inserted a dotted name as one field](queries/bug-wrong_answers_updates-merge-dotted.md) | 2027-01-05 | fixed |
| [`$merge` stored `Timestamp(0, 0)`](queries/bug-wrong_answers_admitted-merge-timestamps.md) | 2027-01-05 | fixed |
| [`$natural` order was that of `_id`](queries/bug-wrong_answers_admitted-natural-order.md) | 2027-01-05 | fixed |
| [`$topN` ordered arrays otherwise than MongoDB](queries/bug-top-n-and-arrays.md) | 2027-01-05 | fixed |
| [`\p{Lu}` matched small letters](queries/bug-wrong_answers_expressions-case-property.md) | 2027-01-05 | fixed |
| [`collMod` dropped a view's pipeline](queries/bug-wrong_answers_validators_and_views-view-pipeline.md) | 2027-01-05 | fixed |
| [`collStats` counted a moving range twice](queries/bug-coll_stats_counts_a_moving_range_twice.md) | 2027-01-05 | fixed |
| [`collStats` counted a write that was then rolled back](queries/bug-coll_stats_counts_a_write_that_rolls_back.md) | 2027-01-05 | fixed |
| [`collStats` counted none or a part of an acknowledged commit](queries/bug-coll_stats_counts_part_of_a_commit.md) | 2027-01-05 | fixed |
| [`collStats` read each group at its own time](queries/bug-coll-stats-reads-each-group-at-its-own-time.md) | 2027-01-05 | fixed |
| [`dbStats` counted half of a transaction](queries/bug-db_stats_counts_half_of_a_transaction.md) | 2027-01-05 | fixed |
| [`nModified` was 0 for a replacement without `_id`](queries/bug-wrong_answers_admitted-replacement-count.md) | 2027-01-05 | fixed |
| [`onError` replaced good dates](queries/bug-wrong_answers_dates-unread-forms.md) | 2027-01-05 | fixed |
| [`system.views` and `admin.system.users` read as empty](queries/bug-wrong_answers_validators_and_views-system-collections.md) | 2027-01-05 | fixed |
| [A `$merge` into a capped collection lost its last result](queries/bug-merge_into_a_capped_collection_loses_its_last_result.md) | 2027-01-09 | fixed |
| [A `bulkWrite` failed whole after writing a part](queries/bug-bulk_write_fails_whole_after_writing_a_part.md) | 2027-01-09 | fixed |
| [A `distanceField` within an array was lost](queries/bug-distance_field_within_an_array_differs.md) | 2027-01-09 | fixed |
| [A `distanceMultiplier` of zero lost the order](queries/bug-zero_distance_multiplier_loses_the_order.md) | 2027-01-09 | fixed |
| [A `modify` event left out what was turned off](queries/bug-modify_event_leaves_out_what_changed.md) | 2027-01-09 | fixed |
| [A collated `distinct` was refused well under its limit](queries/bug-collated_distinct_is_refused_well_under_its_limit.md) | 2027-01-09 | fixed |
| [A copy in a sharded MongoDB lost the index of a hashed `_id`](queries/bug-copy_in_sharded_mongodb_loses_the_index_of_a_hashed_id.md) | 2027-01-09 | fixed |
| [A cut-off router held a stream for its whole wait](queries/bug-cut_off_router_holds_a_stream_for_its_whole_wait.md) | 2027-01-09 | fixed |
| [A database's stream missed the documents that were renamed into it](queries/bug-database_stream_misses_documents_renamed_into_it.md) | 2027-01-09 | fixed |
| [A document that the search excluded had a score](queries/bug-text_score_is_given_to_a_document_that_the_search_excludes.md) | 2027-01-09 | fixed |
| [A filter saw the hidden field of a score](queries/bug-filter_sees_the_hidden_field_of_a_score.md) | 2027-01-09 | fixed |
| [A filter that matches nothing let a union's documents through](queries/bug-match_of_nothing_moves_before_a_union.md) | 2027-01-09 | fixed |
| [A filtered stream that was behind could not be resumed in time](queries/bug-filtered_stream_that_is_behind_never_resumes.md) | 2027-01-09 | fixed |
| [A join could not read a view's scores](queries/bug-join_of_a_view_cannot_read_its_score.md) | 2027-01-09 | fixed |
| [A join refused its variable where a constant is due](queries/bug-join_refuses_its_variable_where_a_constant_is_due.md) | 2027-01-09 | fixed |
| [A join takes a malformed stage that uses its variable, until a document comes](queries/bug-join_takes_a_malformed_stage_that_uses_its_variable.md) | 2027-01-09 | fixed |
| [A line that ended on another did not intersect it](queries/bug-lines_that_touch_do_not_intersect.md) | 2027-01-09 | fixed |
| [A long list could not be sought in a long array in a Spanish collection](queries/bug-long_list_cannot_be_sought_in_a_long_array_in_a_spanish_collection.md) | 2027-01-09 | fixed |
| [A measurement without a date passed when validation was bypassed](queries/bug-measurement_without_a_date_passes_with_validation_bypassed.md) | 2027-01-09 | fixed |
| [A migration to MongoDB copied nothing under a compound index](queries/bug-migration_to_mongodb_copies_nothing_under_a_compound_index.md) | 2027-01-09 | fixed |
| [A migration to MongoDB copied nothing under a heavy index](queries/bug-migration_to_mongodb_copies_nothing_under_a_heavy_index.md) | 2027-01-09 | fixed |
| [A migration to MongoDB does not resume without the right to list operations](queries/bug-migration_to_mongodb_waits_for_ever_without_the_right_to_list_operations.md) | 2027-01-09 | fixed |
| [A migration to MongoDB never resumed after a database changed case](queries/bug-migration_to_mongodb_never_resumes_after_a_database_changes_case.md) | 2027-01-09 | fixed |
| [A place filter matched any pair in a subdocument](queries/bug-place_filter_matches_any_pair_in_a_subdocument.md) | 2027-01-09 | fixed |
| [A plain filter failed beside two megabytes of Spanish text](queries/bug-plain_filter_fails_beside_two_megabytes_of_spanish_text.md) | 2027-01-09 | fixed |
| [A query of a view could not read its scores](queries/bug-query_of_a_view_cannot_read_its_score.md) | 2027-01-09 | fixed |
| [A sample never drew some stretches of fresh documents](queries/bug-sample_never_draws_a_stretch_of_fresh_documents.md) | 2027-01-09 | fixed |
| [A shard key of `undefined` ended every stream with `updateLookup`](queries/bug-lookup_of_an_undefined_shard_key_ends_a_stream_for_good.md) | 2027-01-09 | fixed |
| [A short outage ends a polling driver's stream among four routers](queries/bug-short_outage_ends_a_polling_drivers_stream_among_four_routers.md) | 2027-01-09 | fixed |
| [A short outage ends a stream behind a load balancer](queries/bug-short_outage_ends_a_polling_drivers_stream.md) | 2027-01-09 | fixed |
| [A snapshot session could not store its report](queries/bug-snapshot_session_cannot_store_its_report.md) | 2027-01-09 | fixed |
| [A stopped migration's late change to a definition landed in MongoDB](queries/bug-stopped_migrations_late_definitions_land_in_mongodb.md) | 2027-01-09 | fixed |
| [A stopped migration's late write landed in MongoDB after the cut-over](queries/bug-stopped_migrations_late_write_lands_in_mongodb.md) | 2027-01-09 | fixed |
| [A stream that resumed inside a split event repeated it](queries/bug-stream_resumed_inside_a_split_event_repeats_it.md) | 2027-01-09 | fixed |
| [A tailable cursor that was opened empty skipped documents](queries/bug-tailable_cursor_opened_empty_skips_documents_silently.md) | 2027-01-09 | fixed |
| [A tailable cursor waited for the catalog during an upgrade](queries/bug-tailable_cursor_waits_for_the_catalog_during_an_upgrade.md) | 2027-01-09 | fixed |
| [A tailable cursor was called overtaken after an upgrade](queries/bug-tailable_cursor_is_called_overtaken_after_an_upgrade.md) | 2027-01-09 | fixed |
| [A text search misses a word before a byte order mark](queries/bug-text_search_misses_a_word_before_a_byte_order_mark.md) | 2027-01-09 | fixed |
| [A time series splits a sensor by the order of its fields](queries/bug-time_series_splits_a_sensor_by_the_order_of_its_fields.md) | 2027-01-09 | fixed |
| [A transaction's `create` event came after its inserts](queries/bug-create_event_follows_its_transactions_inserts.md) | 2027-01-09 | fixed |
| [A union after `$documents`, within another union, loses its scores](queries/bug-union_after_documents_loses_its_scores.md) | 2027-01-09 | fixed |
| [A union of searches lost the second one's scores](queries/bug-union_of_text_searches_loses_the_second_scores.md) | 2027-01-09 | fixed |
| [A view that redacted or filled missed its series](queries/bug-view_that_redacts_or_fills_misses_its_series.md) | 2027-01-09 | fixed |
| [A view's reader missed the series that its owner found](queries/bug-views_reader_misses_the_series_that_its_owner_finds.md) | 2027-01-09 | fixed |
| [A write failed with the error of an unread cursor](queries/bug-write_fails_with_the_error_of_an_unread_cursor.md) | 2027-01-09 | fixed |
| [A write in a transaction finished an unrelated pipeline](queries/bug-write_in_a_transaction_finishes_an_unrelated_pipeline.md) | 2027-01-09 | fixed |
| [An `$out` that timed out left a collection](queries/bug-timed_out_out_leaves_a_collection_behind.md) | 2027-01-09 | fixed |
| [An array filter that served two fields of a series was left unsorted](queries/bug-series_array_filter_that_serves_two_fields_is_left_unsorted.md) | 2027-01-09 | fixed |
| [An array of four thousand IDs could not be sorted in a Spanish collection](queries/bug-sorting_an_array_of_four_thousand_ids_fails_in_a_spanish_collection.md) | 2027-01-09 | fixed |
| [An excluded event's missing image ended a stream](queries/bug-required_image_of_an_excluded_event_ends_a_stream.md) | 2027-01-09 | fixed |
| [An ordinary filter failed on a long list of decimals](queries/bug-ordinary_filter_fails_on_a_long_list_of_decimals.md) | 2027-01-09 | fixed |
| [An upgrade swapped the coordinates in a `metaField`](queries/bug-upgrade_swaps_the_coordinates_in_a_meta_field.md) | 2027-01-09 | fixed |
| [An upsert into a capped collection missed every match](queries/bug-upsert_into_a_capped_collection_misses_every_match.md) | 2027-01-09 | fixed |
| [An upsert of a capped collection's oldest match never ends](queries/bug-upsert_of_a_capped_collections_oldest_match_never_ends.md) | 2027-01-09 | fixed |
| [An upsert of a measurement passed a unique index](queries/bug-upsert_of_a_measurement_passes_a_unique_index.md) | 2027-01-09 | fixed |
| [An upserting `updateMany` never ended under a collation](queries/bug-update_many_with_upsert_never_ends_under_a_collation.md) | 2027-01-09 | fixed |
| [Dropping an emptied database ended no stream](queries/bug-drop_of_an_emptied_database_invalidates_no_stream.md) | 2027-01-09 | fixed |
| [Loops over arrays of four thousand IDs failed under a Spanish collation](queries/bug-arrays_of_four_thousand_ids_fail_under_a_spanish_collation.md) | 2027-01-09 | fixed |
| [One bad collation refused a whole batch](queries/bug-bad_collation_refuses_a_whole_batch.md) | 2027-01-09 | fixed |
| [Parts of a filter on a time series were left unsorted](queries/bug-series_filter_is_left_unsorted_in_two_places.md) | 2027-01-09 | fixed |
| [Records that began alike could not be sorted under a collation](queries/bug-records_that_begin_alike_cannot_be_sorted_under_a_collation.md) | 2027-01-09 | fixed |
| [Sorting records failed beside long texts under a collation](queries/bug-best_scores_fail_beside_long_texts_under_a_collation.md) | 2027-01-09 | fixed |
| [Statistics in a union were called a mistake](queries/bug-statistics_in_a_union_are_called_a_mistake.md) | 2027-01-09 | fixed |
| [Streams showed indexes that nobody made](queries/bug-streams_show_indexes_that_nobody_made.md) | 2027-01-09 | fixed |
| [Until an upgrade was finalised, a stream showed an insert before its collection](queries/bug-stream_shows_an_insert_before_its_collection_until_finalize.md) | 2027-01-09 | fixed |
| [With logins, an event's `lsid` was not the driver's](queries/bug-event_names_another_session_than_its_drivers.md) | 2027-01-09 | fixed |
| [`$merge` applied its results out of order](queries/bug-merge_applies_its_results_out_of_order.md) | 2027-01-09 | fixed |
| [`$merge` could not insert a name that ends in a dot](queries/bug-merge_cannot_insert_a_name_that_ends_in_a_dot.md) | 2027-01-09 | fixed |
| [`$merge` made duplicates once its index was dropped](queries/bug-merge_makes_duplicates_once_its_index_is_dropped.md) | 2027-01-09 | fixed |
| [`$merge` was many times slower until an upgrade was finalised](queries/bug-merge_is_many_times_slower_until_an_upgrade_is_finalised.md) | 2027-01-09 | fixed |
| [`$merge`'s pipeline used the target's collation](queries/bug-merge_pipeline_uses_the_wrong_collation.md) | 2027-01-09 | fixed |
| [`$out` with `timeseries` was called a mistake](queries/bug-out_to_a_time_series_is_called_a_mistake.md) | 2027-01-09 | fixed |
| [`$top` could not sort by a score](queries/bug-top_by_text_score_is_refused.md) | 2027-01-09 | fixed |
| [`$top` ranked by a path through an array unlike `$sort`](queries/bug-top_ranks_by_a_path_through_an_array_unlike_sort.md) | 2027-01-09 | fixed |
| [`distinct` read a padded name as a position](queries/bug-distinct_reads_a_padded_name_as_a_position.md) | 2027-01-09 | fixed |
| [`dropDatabase` was shown after a write that survived it](queries/bug-drop_database_event_follows_a_write_that_survives.md) | 2027-01-09 | fixed |
| [`findAndModify` projected without the default collation](queries/bug-find_and_modify_projects_without_the_default_collation.md) | 2027-01-09 | fixed |
| [`min` ran on an index that was not hinted](queries/bug-min_runs_on_an_index_that_was_not_hinted.md) | 2027-01-09 | fixed |
| [`showSystemEvents` was called a misspelling](queries/bug-stream_of_system_events_is_called_a_mistake.md) | 2027-01-09 | fixed |
| [`updateLookup` gave a twin](queries/bug-update_lookup_gives_another_document.md) | 2027-01-09 | fixed |
| [`updateLookup` missed a document that got its shard key later](queries/bug-update_lookup_misses_a_document_that_got_its_shard_key_later.md) | 2027-01-09 | fixed |
| [A capped collection discarded a field named like its position](queries/bug-capped_collection_discards_a_field_named_like_its_position.md) | 2027-01-10 | fixed |
| [A view that adds a constant to its series misses it](queries/bug-view_that_adds_a_constant_to_its_series_misses_it.md) | 2027-01-10 | fixed |
| [Records of several shapes cannot be sorted under a collation](queries/bug-records_of_several_shapes_cannot_be_sorted_under_a_collation.md) | 2027-01-10 | fixed |

## Replication

| Page | Date | Status |
|---|---|---|
| [A laggard that knew of lost writes kept quiet about them](replication/bug-laggard_keeps_quiet_about_lost_writes.md) | 2027-01-05 | fixed |
| [A machine that had been frozen stamped early dates](replication/bug-frozen_machine_stamps_early_as_it_thaws.md) | 2027-01-05 | fixed |
| [A machine that returned after its name was taken voted at once](replication/bug-old_machine_returns_after_its_name_was_taken.md) | 2027-01-05 | fixed |
| [A reboot during `cluster replace` stopped the group](replication/bug-reboot_during_replace_stops_the_group.md) | 2027-01-05 | fixed |
| [A replaced member's disk was called disposable, though it held writes that were given up](replication/bug-replaced-member-is-called-disposable.md) | 2027-01-05 | fixed |
| [A replacement that was refused took effect](replication/bug-refused-replacement-takes-effect.md) | 2027-01-05 | fixed |
| [A slow router stamped early dates while a member was down](replication/bug-slow_router_stamps_early_with_a_member_down.md) | 2027-01-05 | fixed |
| [An election in the catalog stalled healthy groups](replication/bug-catalog_election_stalls_healthy_groups.md) | 2027-01-05 | fixed |
| [Members that were equally starved passed the lead around](replication/bug-equally_starved_members_pass_the_lead_around.md) | 2027-01-05 | fixed |
| [No view could be read while the catalog elected](replication/bug-views_stall_while_the_catalog_elects.md) | 2027-01-05 | fixed |
| [One fast machine expired documents early](replication/bug-one_fast_machine_expires_documents_early.md) | 2027-01-05 | fixed |
| [Replacing a well member could leave a write on one disk](replication/bug-replacing_a_well_member_leaves_one_copy.md) | 2027-01-05 | fixed |
| [Write skew got past a common counter when a collection was replaced](replication/bug-write_skew_when_a_collection_is_replaced.md) | 2027-01-05 | fixed |
| [`--new-group` was believed of an emptied member](replication/bug-new-group-on-an-emptied-member.md) | 2027-01-05 | fixed |
| [`cluster replace` deleted the directory of a live member](replication/bug-replace-deletes-a-live-member.md) | 2027-01-05 | fixed |
| [A group that was formed again with a replacement cannot be vouched for after two more lost disks](replication/bug-group_formed_again_with_a_replacement_cannot_lose_two_disks.md) | 2027-01-09 | fixed |
| [A group with a cut-off member raised no alert](replication/bug-group_with_a_cut_off_member_raises_no_alert.md) | 2027-01-09 | fixed |
| [A growth that was called off went on when its members were restarted](replication/bug-called_off_growth_goes_on_when_its_members_are_restarted.md) | 2027-01-09 | fixed |
| [A history that was given up passes for having caught up](replication/bug-given_up_history_passes_for_caught_up.md) | 2027-01-09 | fixed |
| [A lost group with a replaced member could not be formed again](replication/bug-lost_group_with_a_replaced_member_cannot_be_formed_again.md) | 2027-01-09 | fixed |
| [A new router followed the replaced machines of a group that was once vouched for](replication/bug-new_router_follows_replaced_machines_of_a_group_once_vouched_for.md) | 2027-01-09 | fixed |
| [A node with no primary stayed ready for three election timeouts](replication/bug-node_without_a_primary_stays_ready_for_three_election_timeouts.md) | 2027-01-09 | fixed |
| [A primary that stalled in step with its heartbeat kept the lead](replication/bug-primary-stalls-in-step-with-its-heartbeat.md) | 2027-01-09 | fixed |
| [A removed member left while one lost disk could still undo its removal](replication/bug-removed_member_leaves_too_soon.md) | 2027-01-09 | fixed |
| [A replaced machine and two failed disks elected as the group that they once were](replication/bug-replaced_machine_and_two_failed_disks_of_five_lose_writes.md) | 2027-01-09 | fixed |
| [A replaced node took its place back from an empty directory](replication/bug-replaced_node_takes_its_place_back_from_an_empty_directory.md) | 2027-01-09 | fixed |
| [A restarted peer let an old machine turn out its successor](replication/bug-restarted_peer_lets_an_old_machine_turn_out_its_successor.md) | 2027-01-09 | fixed |
| [A resync over a slow link drowned in its own resends](replication/bug-resync_drowns_in_its_resends.md) | 2027-01-09 | fixed |
| [A resync passed over slow donors for ever](replication/bug-resync_passes_over_slow_donors_for_ever.md) | 2027-01-09 | fixed |
| [A resync waited for ever on a donor whose disk hung](replication/bug-resync_waits_for_ever_on_a_donor_whose_disk_hangs.md) | 2027-01-09 | fixed |
| [A slow primary of five kept the lead while one member was down](replication/bug-slow_primary_of_five_keeps_the_lead_while_one_member_is_down.md) | 2027-01-09 | fixed |
| [A sound disk was wiped after a brief start and a missed change](replication/bug-sound_disk_is_wiped_after_a_brief_start_and_a_missed_change.md) | 2027-01-09 | fixed |
| [A starved primary that is running reports keeps the lead for up to 16 s](replication/bug-starved_primary_with_reports_keeps_the_lead.md) | 2027-01-09 | fixed |
| [After slow commits, an election held other documents for a second](replication/bug-slow_commits_let_an_election_spread_for_a_second.md) | 2027-01-09 | fixed |
| [After three lost disks, a replacement is told to add the flag that it has](replication/bug-replacement_is_told_to_add_the_flag_that_it_has.md) | 2027-01-09 | fixed |
| [An old machine and one empty disk stopped a group for good](replication/bug-old_machine_and_an_empty_disk_stop_the_group.md) | 2027-01-09 | fixed |
| [An old machine turned out its successor during an election](replication/bug-old_machine_turns_out_its_successor_during_an_election.md) | 2027-01-09 | fixed |
| [Going back to 0.3.0 strands a replacement that formed its group again](replication/bug-going_back_strands_a_replacement_that_formed_its_group_again.md) | 2027-01-09 | fixed |
| [Nodes that were no members spoke for one, and an empty node passed two members over](replication/bug-strangers-speak-for-a-member.md) | 2027-01-09 | fixed |
| [Two old machines and one old disk of three lost writes](replication/bug-two_old_machines_and_one_old_disk_of_three_lose_writes.md) | 2027-01-09 | fixed |
| [A group whose members are replaced while routers are stopped is never found again (open)](replication/bug-group_whose_members_are_replaced_while_routers_are_stopped_is_never_found_again.md) | 2027-01-10 | open |
| [A new router followed the catalog's replaced machine](replication/bug-new_router_follows_the_catalogs_replaced_machine.md) | 2027-01-10 | fixed |
| [A restored secondary confirmed a deposed primary's read](replication/bug-restored_secondary_confirms_a_deposed_primarys_read.md) | 2027-01-10 | fixed |
| [One machine's uptime leaps, and stops both its peers](replication/bug-one_machines_uptime_leaps_and_stops_both_its_peers.md) | 2027-01-10 | fixed |

## Retries

| Page | Date | Status |
|---|---|---|
| [A `create`, or the `drop` of a view, could run twice](retries/bug-create-and-drop-of-a-view-ran-twice.md) | 2027-01-05 | fixed |
| [A batch that had stopped went on in a late copy](retries/bug-stopped_batch_goes_on_in_a_late_copy.md) | 2027-01-05 | fixed |
| [A batch that stopped at its first statement was called committed](retries/bug-stopped-batch-is-called-committed.md) | 2027-01-05 | fixed |
| [A copy with an old route was told "no match" though the write had run](retries/bug-old-route-recalls-a-miss.md) | 2027-01-05 | fixed |
| [A group's removal failed a write to a missing collection](retries/bug-removal-fails-a-miss.md) | 2027-01-05 | fixed |
| [A late copy of an insert made its collection again](retries/bug-late_retry_makes_a_dropped_collection_again.md) | 2027-01-05 | fixed |
| [A paused refusal disagreed with a miss](retries/bug-paused_refusal_disagrees_with_a_miss.md) | 2027-01-05 | fixed |
| [A refusal was called final though a group had not stored it](retries/bug-refusal-that-a-group-never-stored.md) | 2027-01-05 | fixed |
| [A refused retryable insert took effect later, and an applied one was refused](retries/bug-refused_insert_takes_effect_later.md) | 2027-01-05 | fixed |
| [A retry applied again once its dropped name was forgotten](retries/bug-retry_after_a_name_is_forgotten_applies_twice.md) | 2027-01-05 | fixed |
| [A retry failed at its own `$$NOW`, though the write was applied](retries/bug-retry_fails_at_its_own_now.md) | 2027-01-05 | fixed |
| [A retry repeated an insert whose `_id` was made for an old route](retries/bug-retry-repeats-an-insert-whose-id-was-made-early.md) | 2027-01-05 | fixed |
| [A retry that outlived its receipt applied again after a move](retries/bug-expired_retry_applies_twice.md) | 2027-01-05 | fixed |
| [A retryable write can take a transaction's number while its seats are down (open)](retries/bug-retryable_write_takes_a_number_without_its_seats.md) | 2027-01-05 | open |
| [A retryable write took a transaction's number](retries/bug-retryable_write_takes_a_transactions_number.md) | 2027-01-05 | partly fixed |
| [A session that nobody had heard of was `aborted`, and then committed](retries/bug-status_of_an_unheard_session_says_aborted.md) | 2027-01-05 | fixed |
| [A status query failed the retry of a miss that a group slept through](retries/bug-status_fails_the_retry_of_a_miss_that_a_group_slept_through.md) | 2027-01-05 | fixed |
| [A status turned from `aborted` to `committed`, and back](retries/bug-status_turns_from_aborted_to_committed.md) | 2027-01-05 | fixed |
| [A unique key was seen in two documents between the turns of a commit](retries/bug-unique_key_seen_twice_between_turns.md) | 2027-01-05 | fixed |
| [A wide listing of receipts held a primary](retries/bug-wide-listing-of-receipts-holds-a-primary.md) | 2027-01-05 | fixed |
| [A write that had run was refused, once its name was a view's](retries/bug-retry-refused-once-its-name-is-a-view.md) | 2027-01-05 | fixed |
| [A write that was not retryable could apply twice, or deny that it had applied](retries/bug-plain-write-applies-twice-across-sharding.md) | 2027-01-05 | fixed |
| [A write was told "no match" though a copy had run in a new group](retries/bug-miss-overlooks-a-new-group.md) | 2027-01-05 | fixed |
| [After a status query and a drop, an applied write's retry failed](retries/bug-status_then_a_drop_fails_an_applied_retry.md) | 2027-01-05 | fixed |
| [After a status query and a move, an applied write's retry failed](retries/bug-status_then_a_move_fails_an_applied_retry.md) | 2027-01-05 | fixed |
| [Every session that had ever written made moves slower](retries/bug-expired_sessions_slow_every_move.md) | 2027-01-05 | fixed |
| [Many sessions kept a drain from ending](retries/bug-many_sessions_keep_a_drain_from_ending.md) | 2027-01-05 | fixed |
| [One transaction ID committed twice](retries/bug-one_transaction_id_commits_twice.md) | 2027-01-05 | fixed |
| [Two copies were refused, and a third went on](retries/bug-outranked-miss-is-found-later.md) | 2027-01-05 | fixed |
| [Writes that found no collection kept it from being made](retries/bug-misses_keep_a_collection_from_being_made.md) | 2027-01-05 | fixed |
| [A batch that a text search stopped goes on in a late copy](retries/bug-batch_stopped_by_a_text_search_goes_on_in_a_late_copy.md) | 2027-01-09 | fixed |
| [A closing router failed Node's retryable writes](retries/bug-closing_router_fails_nodes_retryable_writes.md) | 2027-01-09 | fixed |
| [A late copy of an insert evicted from a capped collection](retries/bug-late_copy_of_an_insert_evicts_from_a_capped_collection.md) | 2027-01-09 | fixed |
| [A look at a commit waits for the catalog](retries/bug-look_at_a_commit_waits_for_the_catalog.md) | 2027-01-09 | fixed |
| [A member that had been replaced twice never recovered in a group formed again](retries/bug-twice_replaced_member_never_recovers_in_a_group_formed_again.md) | 2027-01-09 | fixed |
| [A reserved number takes effect twice](retries/bug-reserved_number_takes_effect_twice.md) | 2027-01-09 | fixed |
| [A router that was restarted twice never steered Java's driver](retries/bug-router_restarted_twice_never_steers_javas_driver.md) | 2027-01-09 | fixed |
| [A write that was called aborted makes its collection](retries/bug-write_that_was_called_aborted_makes_its_collection.md) | 2027-01-09 | fixed |
| [The status hid the full disk of a restarted node](retries/bug-status_hides_the_full_disk_of_a_restarted_node.md) | 2027-01-09 | fixed |
| [The status hid the member that an interrupted replacement needed](retries/bug-status_hides_the_member_that_an_interrupted_replacement_needs.md) | 2027-01-09 | fixed |
| [A lost retryable write was still called committed](retries/bug-lost_retryable_write_is_still_called_committed.md) | 2027-01-10 | fixed |
| [A paused router gave up on claim replicas that were well](retries/bug-paused_router_gives_up_on_its_claim_replicas.md) | 2027-01-10 | fixed |
| [A status by `$currentOp`'s ID called a live transaction aborted](retries/bug-status_by_current_ops_id_calls_a_live_transaction_aborted.md) | 2027-01-10 | fixed |
| [Asynchronous PyMongo's bulk write was acknowledged and half applied](retries/bug-asynchronous_pymongos_bulk_write_is_acknowledged_and_half_applied.md) | 2027-01-10 | fixed |
| [Go showed `NoWritesPerformed` for an update that was applied](retries/bug-go_shows_no_writes_performed_for_an_update_that_was_applied.md) | 2027-01-10 | fixed |
| [Go's `WithTransaction` commits twice when routers die together](retries/bug-gos_with_transaction_commits_twice_when_routers_die_together.md) | 2027-01-10 | open |
| [Go's bulk write inserted a document twice after a router was killed](retries/bug-gos_bulk_write_inserts_a_document_twice_after_a_router_is_killed.md) | 2027-01-10 | fixed |
| [Java's bulk write that began like the last was acknowledged without its first write](retries/bug-javas_bulk_write_that_begins_like_the_last_is_acknowledged_without_its_first_write.md) | 2027-01-10 | fixed |
| [Java's bulk write was acknowledged and lost after a short outage](retries/bug-java_bulk_write_is_acknowledged_and_lost_after_a_short_outage.md) | 2027-01-10 | fixed |
| [Node's batch without a number was applied twice](retries/bug-nodes_batch_without_a_number_is_applied_twice_after_a_restart_and_a_crash.md) | 2027-01-10 | fixed |
| [Node's bulk write applied a batch twice in an orderly restart](retries/bug-nodes_bulk_write_applies_a_batch_twice_in_its_routers_orderly_restart.md) | 2027-01-10 | fixed |
| [Node's committed transaction fails with no label when its router is killed (open)](retries/bug-nodes_committed_transaction_fails_with_no_label_when_its_router_is_killed.md) | 2027-01-10 | open |
| [Node's writes side by side in one session were acknowledged and lost](retries/bug-nodes_writes_side_by_side_in_one_session_are_acknowledged_and_lost.md) | 2027-01-10 | fixed |
| [PyMongo leaves out a part of a bulk write when its router is killed](retries/bug-pymongos_transaction_commits_half_of_a_bulk_write_after_a_router_hangs_and_is_killed.md) | 2027-01-10 | open |
| [PyMongo reported a refusal for a bulk write that its retry applied](retries/bug-pymongo_reports_a_refusal_for_a_bulk_write_that_its_retry_applied.md) | 2027-01-10 | fixed |
| [PyMongo's bulk write was half applied after a short outage](retries/bug-pymongos_bulk_write_is_acknowledged_and_half_applied_after_a_short_outage.md) | 2027-01-10 | fixed |
| [`NoWritesPerformed` was shown for a bulk write that had written](retries/bug-no_writes_performed_is_shown_for_a_bulk_write_that_has_written.md) | 2027-01-10 | fixed |

## Security

| Page | Date | Status |
|---|---|---|
| [A committed transaction was `aborted` to every other user](security/bug-status_says_aborted_to_another_user.md) | 2027-01-05 | fixed |
| [A cursor outlived its user's roles](security/bug-cursor_outlives_its_users_roles.md) | 2027-01-05 | fixed |
| [A dropped user kept a user's allowance](security/bug-dropped_user_keeps_a_users_allowance.md) | 2027-01-05 | fixed |
| [A late write brought a dropped user back](security/bug-late_create_user_brings_a_user_back.md) | 2027-01-05 | fixed |
| [A router that was cut off from the catalog honoured revoked roles for ever](security/bug-cut_off_router_honours_revoked_roles.md) | 2027-01-05 | fixed |
| [A stranger pinned a router's memory](security/bug-stranger_pins_router_memory.md) | 2027-01-05 | fixed |
| [A verdict was taken for another user's session](security/bug-verdict-is-taken-for-another-users-session.md) | 2027-01-05 | fixed |
| [A web page could vouch for a node](security/bug-web_page_vouches_for_a_node.md) | 2027-01-05 | fixed |
| [One database's owner could end any user's transactions](security/bug-tenant_kills_any_users_sessions.md) | 2027-01-05 | fixed |
| [One database's users filled a router](security/bug-one_databases_users_fill_every_router.md) | 2027-01-05 | fixed |
| [`--replace-users` kept `customData` that the backup lacked](security/bug-replaced_user_keeps_custom_data.md) | 2027-01-05 | fixed |
| [`/ready` told a stranger why](security/bug-ready_tells_a_stranger_why.md) | 2027-01-05 | fixed |
| [`dbAdmin` was shown documents](security/bug-db_admin_is_shown_documents.md) | 2027-01-05 | fixed |
| [A repeated field hid `$out` from the audit log](security/bug-out_with_a_repeated_pipeline_leaves_no_audit_record.md) | 2027-01-09 | fixed |
| [A stranger wrote into `$queryStats`](security/bug-stranger_writes_into_query_stats.md) | 2027-01-09 | fixed |
| [A stream's reader had another user's session refused after a restore](security/bug-streams_reader_has_another_users_session_refused_after_a_restore.md) | 2027-01-09 | fixed |
| [A stream's reader took away another user's status](security/bug-streams_reader_takes_away_another_users_status.md) | 2027-01-09 | fixed |
| [An operator's `killCursors` was not recorded](security/bug-operators_kill_of_a_cursor_leaves_no_audit_record.md) | 2027-01-09 | fixed |
| [An upgrade sent a time series out of its zone](security/bug-upgrade_sends_a_time_series_out_of_its_zone.md) | 2027-01-09 | fixed |
| [Changes through `config` were not recorded](security/bug-balancer_changed_through_config_leaves_no_audit_record.md) | 2027-01-09 | fixed |
| [Commands that timed out erased the audit log](security/bug-refused_indexes_with_a_time_limit_erase_the_audit_log.md) | 2027-01-09 | fixed |
| [Filtered streams shared no work with logins](security/bug-filtered_streams_share_no_work_with_logins.md) | 2027-01-09 | fixed |
| [Making an index unique showed keys to `dbAdmin`](security/bug-making_an_index_unique_shows_documents_to_db_admin.md) | 2027-01-09 | fixed |
| [Not even `root` could change the balancer through `config`](security/bug-root_cannot_change_the_balancer_through_config.md) | 2027-01-09 | fixed |
| [One `--set` flag discarded all of `WAYBILL_SET`](security/bug-set_flag_discards_the_settings_of_the_environment.md) | 2027-01-09 | fixed |
| [Refused commands erased the audit log](security/bug-refused_indexes_overflow_and_erase_the_audit_log.md) | 2027-01-09 | fixed |
| [Revoking a wider role killed a stream that was still allowed](security/bug-revoking_a_wider_role_kills_a_stream_that_is_still_allowed.md) | 2027-01-09 | fixed |
| [The bounds of a `2d` index showed numbers to `dbAdmin`](security/bug-bounds_of_a_2d_index_show_documents_to_db_admin.md) | 2027-01-09 | fixed |
| [The limit on work showed what a view hides](security/bug-limit_on_work_shows_what_a_view_hides.md) | 2027-01-09 | fixed |
| [`explain` counted matches among what a view hides](security/bug-explain_counts_matches_among_what_a_view_hides.md) | 2027-01-09 | fixed |
| [`explain` with `min` and `max` showed a hidden field](security/bug-explain_with_min_and_max_shows_what_a_view_hides.md) | 2027-01-09 | fixed |
| [`geoNearPoint` showed the place that a view hid](security/bug-geo_near_point_shows_the_place_that_a_view_hides.md) | 2027-01-09 | fixed |
| [`geoNearPoint` showed the place that a view's union hid](security/bug-geo_near_point_shows_the_place_that_a_views_union_hides.md) | 2027-01-09 | fixed |
| [`migrate --drop` took a collection out of its zones](security/bug-migration_with_drop_takes_a_collection_out_of_its_zones.md) | 2027-01-09 | fixed |
| [`readSnapshot` showed what a view hides](security/bug-read_snapshot_shows_what_a_view_hides.md) | 2027-01-09 | fixed |
| [`waybill certificates` overwrote the authority's key](security/bug-certificates_overwrites_the_authoritys_key.md) | 2027-01-09 | fixed |
| [A cluster manager stopped every backup by a zone range](security/bug-cluster_manager_stops_every_backup_by_a_zone_range.md) | 2027-01-10 | fixed |
| [A database named like the staging one stopped every restore](security/bug-database_named_like_the_staging_one_stops_every_restore.md) | 2027-01-10 | fixed |
| [A dropped user went on writing beside accounts with many roles](security/bug-dropped_user_goes_on_writing_beside_accounts_with_many_roles.md) | 2027-01-10 | fixed |
| [A read at a past time showed what a view now hides](security/bug-read_at_a_past_time_shows_what_a_view_now_hides.md) | 2027-01-10 | fixed |
| [A reload took a public certificate that had expired](security/bug-reload_accepts_a_public_certificate_that_has_expired.md) | 2027-01-10 | fixed |
| [A role without the action could refine a shard key](security/bug-role_without_the_action_can_refine_a_shard_key.md) | 2027-01-10 | fixed |
| [A router without `auth` described itself while the catalog was down](security/bug-router_without_auth_describes_itself_while_the_catalog_is_down.md) | 2027-01-10 | fixed |
| [A router without `auth` served everyone](security/bug-router_without_auth_serves_everyone.md) | 2027-01-10 | fixed |
| [A second vouching made routers delete users that nobody had dropped](security/bug-second_vouching_makes_routers_delete_users_that_nobody_dropped.md) | 2027-01-10 | fixed |
| [A user of one database stopped every backup](security/bug-user_of_one_database_stops_every_backup.md) | 2027-01-10 | fixed |
| [A vouched catalog let a dropped user log in](security/bug-vouched_catalog_lets_a_dropped_user_log_in.md) | 2027-01-10 | fixed |
| [A vouching gave a user a revoked role that the disk never had](security/bug-vouching_gives_a_user_back_a_revoked_role_that_the_disk_never_had.md) | 2027-01-10 | fixed |

## Sharding

| Page | Date | Status |
|---|---|---|
| [A `shardCollection` that met an outage left its index behind](sharding/bug-sharding_in_an_outage_leaves_its_index.md) | 2027-01-05 | fixed |
| [A `shardCollection` whose router died stayed half done](sharding/bug-sharding-left-by-a-dead-router.md) | 2027-01-05 | fixed |
| [A change of shard key failed after a move that was long over](sharding/bug-shard-key-change-fails-after-an-old-move.md) | 2027-01-05 | fixed |
| [A change of shard key moved the snapshot without checking its own command](sharding/bug-shard_key_change_moves_snapshot_unchecked.md) | 2027-01-05 | fixed |
| [A change of shard key was refused as a duplicate of its own document](sharding/bug-overtaken_change_of_shard_key_reports_a_duplicate.md) | 2027-01-05 | fixed |
| [A collection that was made in a removed group could not be read](sharding/bug-collection_made_in_a_removed_group_cannot_be_read.md) | 2027-01-05 | fixed |
| [A cursor died after 256 moves](sharding/bug-cursor_dies_after_256_moves.md) | 2027-01-05 | fixed |
| [A cursor on one `_id` could repeat its document after a failover](sharding/bug-cursor_repeats_a_document_after_an_unreplicated_twin.md) | 2027-01-05 | fixed |
| [A divided `$in` missed undefined shard keys](sharding/bug-split_list_misses_undefined_shard_keys.md) | 2027-01-05 | fixed |
| [A full catalog stranded a move, which stopped backups and its collection](sharding/bug-full_catalog_strands_a_move.md) | 2027-01-05 | fixed |
| [A global index hid a document that was upserted over an orphan](sharding/bug-upsert_over_an_orphan_is_not_posted.md) | 2027-01-05 | fixed |
| [A group that replaced a lost one served routes and views that were stale](sharding/bug-successor_serves_a_stale_route.md) | 2027-01-05 | fixed |
| [A group that was left joining was needed, unlisted and could not be removed](sharding/bug-group-left-joining.md) | 2027-01-05 | fixed |
| [A group with full disks could not be removed, nor freed by a drop](sharding/bug-full_group_cannot_be_removed.md) | 2027-01-05 | fixed |
| [A lost keeper's successor hid other groups' documents while it joined](sharding/bug-joining-keeper-hides-documents.md) | 2027-01-05 | fixed |
| [A move and a rename starved each other](sharding/bug-move_and_rename_starve_each_other.md) | 2027-01-05 | fixed |
| [A move failed when a donor was removed](sharding/bug-move-fails-when-a-donor-is-removed.md) | 2027-01-05 | fixed |
| [A move waits for a pin in another range (open after a second election)](sharding/bug-move_waits_for_a_pin_in_another_range.md) | 2027-01-05 | partly fixed |
| [A move's recipient waited for its donor](sharding/bug-recipient_waits_for_its_donor.md) | 2027-01-05 | fixed |
| [A range could move to a group whose build of an index had failed](sharding/bug-move-to-a-failed-index.md) | 2027-01-05 | fixed |
| [A range move changed which twin a read or a write by `_id` met](sharding/bug-move_changes_which_twin_is_read.md) | 2027-01-05 | fixed |
| [A range move stopped an `updateMany` whose matches shared an `_id`](sharding/bug-move_stops_update_many_half_way.md) | 2027-01-05 | fixed |
| [A range moved from under a prepared pin](sharding/bug-range_leaves_a_prepared_pin.md) | 2027-01-05 | fixed |
| [A range moved from under a shard key that a transaction had used and left](sharding/bug-range_leaves_a_key_that_was_passed_through.md) | 2027-01-05 | fixed |
| [A removed donor seemed to have kept its range](sharding/bug-removed-donor-seems-to-keep-its-range.md) | 2027-01-05 | fixed |
| [A rename during `shardCollection` left the key behind](sharding/bug-rename_during_sharding_leaves_key_behind.md) | 2027-01-05 | fixed |
| [A rename during a drain destroyed its collection](sharding/bug-rename_during_drain_loses_collection.md) | 2027-01-05 | fixed |
| [A router read a removed group's ranges from the group that was formed in its place](sharding/bug-removed_group_formed_again_is_believed.md) | 2027-01-05 | fixed |
| [A shared increment could change a shard key that was being given](sharding/bug-shared_increment_changes_a_coming_shard_key.md) | 2027-01-05 | fixed |
| [A shared increment's guard was false at the snapshot that its transaction moved to](sharding/bug-shared_guard_is_false_at_the_moved_snapshot.md) | 2027-01-05 | fixed |
| [A stale route waited for the group that a range had left](sharding/bug-stale_route_waits_for_a_former_owner.md) | 2027-01-05 | fixed |
| [A transaction missed a twin that it had itself brought into a group](sharding/bug-transaction_misses_its_own_twin.md) | 2027-01-05 | fixed |
| [A twin's change of shard key failed or not, by where ranges lived](sharding/bug-twins_fail_a_copy_or_a_new_shard_key.md) | 2027-01-05 | fixed |
| [A write that was reported aborted became committed while a group was added](sharding/bug-aborted-write-misses-in-a-joining-group.md) | 2027-01-05 | fixed |
| [A write to a twin stopped an `updateMany`, which then reported no change](sharding/bug-write_to_a_twin_stops_update_many.md) | 2027-01-05 | fixed |
| [An insert was refused for the shard key of a dropped collection](sharding/bug-insert-refused-for-a-dropped-shard-key.md) | 2027-01-05 | fixed |
| [Moves and index builds gave way to load for ever](sharding/bug-moves_give_way_for_ever.md) | 2027-01-05 | fixed |
| [Racing upserts by `_id` both inserted, and a move then showed the other](sharding/bug-racing_upserts_then_a_move_go_backwards.md) | 2027-01-05 | fixed |
| [Renames kept a drain from ending](sharding/bug-renames_starve_a_drain.md) | 2027-01-05 | fixed |
| [Renames starved listings and `removeShard`](sharding/bug-renames_starve_listings_and_drains.md) | 2027-01-05 | fixed |
| [`add-group` could not be repeated after a crash](sharding/bug-add_group_cannot_be_repeated_after_a_crash.md) | 2027-01-05 | fixed |
| [`addShard` accepted a group that held another catalog's collections](sharding/bug-add_shard_accepts_a_group_that_holds_data.md) | 2027-01-05 | fixed |
| [`addShard` accepted a list that lacked members, or had two swapped](sharding/bug-add_shard_accepts_a_group_it_will_lose.md) | 2027-01-05 | fixed |
| [`cluster remove-group` drained another cluster's group](sharding/bug-remove_group_asks_another_cluster.md) | 2027-01-05 | fixed |
| [`shardCollection` and a drain undid each other for ever](sharding/bug-sharding_and_draining_never_end.md) | 2027-01-05 | fixed |
| [`updateMany` and `deleteMany` skipped a document, by a route from before the sharding](sharding/bug-update_many_by_a_route_from_before_sharding.md) | 2027-01-05 | fixed |
| [A backlog from many clients never drained](sharding/bug-backlog_from_many_clients_never_drains.md) | 2027-01-09 | open |
| [A collated time series could not be sharded by its own fields](sharding/bug-collated_time_series_cannot_be_sharded.md) | 2027-01-09 | fixed |
| [A collated upsert held up every upsert of its shard key](sharding/bug-collated_upsert_holds_up_every_upsert_of_its_shard_key.md) | 2027-01-09 | fixed |
| [A donor burnt its thread on many kept ranges](sharding/bug-donor_burns_its_thread_on_many_kept_ranges.md) | 2027-01-09 | fixed |
| [A drain of many collections took quadratic time](sharding/bug-drain_of_many_collections_takes_quadratic_time.md) | 2027-01-09 | fixed |
| [A drain rested for a day after one kill](sharding/bug-drain_rests_a_day_after_one_kill.md) | 2027-01-09 | fixed |
| [A draining router dropped a cursor early](sharding/bug-draining_router_drops_a_cursor_before_its_time.md) | 2027-01-09 | fixed |
| [A draining router timed out a new connection](sharding/bug-draining_router_times_out_a_new_connection.md) | 2027-01-09 | fixed |
| [A fast clock failed a young cursor after many moves](sharding/bug-fast_clock_makes_a_young_cursor_fail_after_moves.md) | 2027-01-09 | fixed |
| [A forgotten removal handed a group's ranges to one that lacked them](sharding/bug-forgotten_removal_hands_a_groups_ranges_to_one_that_lacks_them.md) | 2027-01-09 | fixed |
| [A move changed which collated twin was read](sharding/bug-move_changes_which_collated_twin_is_read.md) | 2027-01-09 | fixed |
| [A move changed which twin `$first` met](sharding/bug-move_changes_which_twin_a_group_stage_meets_first.md) | 2027-01-09 | fixed |
| [A move's copy refused a free collated `_id`](sharding/bug-moves_copy_refuses_a_free_collated_id.md) | 2027-01-09 | fixed |
| [A moved empty collection started outside its zones](sharding/bug-moved_empty_collection_starts_outside_its_zones.md) | 2027-01-09 | fixed |
| [A new primary's pins held every range](sharding/bug-inherited-pins-hold-every-range.md) | 2027-01-09 | fixed |
| [A new range can race the removal of its zone's last group](sharding/bug-zone_range_races_the_removal_of_its_last_group.md) | 2027-01-09 | fixed |
| [A new shard key made two of one collated `_id`](sharding/bug-new_shard_key_makes_two_of_one_collated_id.md) | 2027-01-09 | fixed |
| [A new shard key waited for a whole move](sharding/bug-new_shard_key_waits_for_a_whole_move.md) | 2027-01-09 | fixed |
| [A refill brought back a document that the shard key refuses](sharding/bug-refill_brings_back_a_document_that_the_shard_key_refuses.md) | 2027-01-09 | fixed |
| [A refused sharding left its unique index](sharding/bug-refused_sharding_leaves_its_unique_index.md) | 2027-01-09 | fixed |
| [A rolling restart ignored a live `drain_s`](sharding/bug-rolling_restart_kills_a_router_within_its_live_drain.md) | 2027-01-09 | fixed |
| [A router that died left a range in a zone with no group](sharding/bug-router_that_dies_leaves_a_range_in_a_zone_with_no_group.md) | 2027-01-09 | fixed |
| [Racing removals left a zone with no group](sharding/bug-racing_removals_leave_a_zone_with_no_group.md) | 2027-01-09 | fixed |
| [Racing upserts by a collated shard key each inserted](sharding/bug-collated_upserts_with_the_shard_key_race.md) | 2027-01-09 | fixed |
| [Racing upserts by the shard key's subdocument each inserted](sharding/bug-upserts_by_the_shard_keys_subdocument_race.md) | 2027-01-09 | fixed |
| [Removing a group of two zones discarded all history](sharding/bug-removing_a_group_of_two_zones_discards_all_history.md) | 2027-01-09 | fixed |
| [Removing two groups discarded history that was held](sharding/bug-removing_two_groups_discards_history_that_is_held.md) | 2027-01-09 | fixed |
| [Upserts of `ada` and `ADA` both inserted](sharding/bug-upserts_of_one_collated_id_race.md) | 2027-01-09 | fixed |
| [A copy for a new shard key gives exact indexes the collection's collation](sharding/bug-copy_for_a_new_shard_key_gives_exact_indexes_the_collections_collation.md) | 2027-01-10 | fixed |
| [A group that is receiving a range is called jumbo](sharding/bug-group_that_is_receiving_a_range_is_called_jumbo.md) | 2027-01-10 | fixed |
| [A late rename loses writes after a switch was given up](sharding/bug-late_rename_loses_writes_after_a_switch_was_given_up.md) | 2027-01-10 | fixed |
| [A restored refined key lets upserts race](sharding/bug-restored_refined_key_lets_upserts_race.md) | 2027-01-10 | fixed |
| [A transaction that gives a document a new shard key fails throughout a move](sharding/bug-transaction_with_a_new_shard_key_fails_throughout_a_move.md) | 2027-01-10 | fixed |
| [A validator that freezes a second collection makes it read-only for good](sharding/bug-validator_that_freezes_a_second_collection_makes_it_read_only_for_good.md) | 2027-01-10 | fixed |
| [Adding a group waits for ever beside one large customer](sharding/bug-add_group_waits_for_ever_beside_one_large_customer.md) | 2027-01-10 | fixed |
| [An archive doubts the last writes of a removed group](sharding/bug-archive_doubts_the_last_writes_of_a_removed_group.md) | 2027-01-10 | fixed |
| [Changing a shard key brings back a dropped TTL index](sharding/bug-changing_a_shard_key_brings_back_a_dropped_ttl_index.md) | 2027-01-10 | fixed |
| [Changing a shard key brings deleted documents back](sharding/bug-changing_a_shard_key_brings_deleted_documents_back.md) | 2027-01-10 | fixed |
| [Changing a shard key loses writes that bypass validation](sharding/bug-changing_a_shard_key_loses_writes_that_bypass_validation.md) | 2027-01-10 | fixed |
| [Repeating a write that the switch refused applies it twice](sharding/bug-repeating_a_write_that_the_switch_refused_applies_it_twice.md) | 2027-01-10 | fixed |
| [Sharding a new collection went through every live session](sharding/bug-sharding_a_new_collection_lists_every_session.md) | 2027-01-10 | fixed |
| [The switch of a shard key refuses a faithful copy](sharding/bug-switch_of_a_shard_key_refuses_a_faithful_copy.md) | 2027-01-10 | fixed |
| [`$merge` after a refinement inserts twins](sharding/bug-merge_after_a_refinement_inserts_twins.md) | 2027-01-10 | fixed |
| [`$merge` on an idle router matches by a dropped index](sharding/bug-merge_on_an_idle_router_matches_by_a_dropped_index.md) | 2027-01-10 | fixed |

## Standby

| Page | Date | Status |
|---|---|---|
| [A backup of a standby let its latest writes apply twice](standby/bug-backup_of_a_standby_lets_its_writes_apply_twice.md) | 2027-01-10 | fixed |
| [A batch that a switch cut in two was refused as a whole](standby/bug-batch_half_applied_at_a_switch_is_refused_as_a_whole.md) | 2027-01-10 | fixed |
| [A change stream on a standby left out changes](standby/bug-stream_on_a_standby_leaves_out_changes.md) | 2027-01-10 | fixed |
| [A change that a switch refused had been made](standby/bug-change_that_a_switch_refuses_has_been_made.md) | 2027-01-10 | fixed |
| [A dropped user stayed logged in on the standby](standby/bug-dropped_user_stays_logged_in_on_the_standby.md) | 2027-01-10 | fixed |
| [A fast clock hid the standby's lag long after](standby/bug-a_fast_clock_hides_the_standbys_lag_long_after.md) | 2027-01-10 | fixed |
| [A planned switch lost an acknowledged `$out`](standby/bug-planned_switch_loses_an_acknowledged_out.md) | 2027-01-10 | fixed |
| [A planned switch lost an acknowledged drop of a database](standby/bug-planned_switch_loses_an_acknowledged_drop_of_a_database.md) | 2027-01-10 | fixed |
| [A planned switch lost an acknowledged key zone](standby/bug-planned_switch_loses_an_acknowledged_key_zone.md) | 2027-01-10 | fixed |
| [A planned switch made aborted transactions unknown for good](standby/bug-planned_switch_makes_aborted_transactions_unknown_for_good.md) | 2027-01-10 | fixed |
| [A planned switch stopped the source for a whole index build](standby/bug-planned_switch_stops_the_source_for_a_whole_index_build.md) | 2027-01-10 | fixed |
| [A planned switch to a full standby stopped both clusters](standby/bug-planned_switch_to_a_full_standby_stops_both_clusters.md) | 2027-01-10 | fixed |
| [A promotion gave up on a healthy source that was far away](standby/bug-promotion_gives_up_on_a_healthy_source_that_is_far_away.md) | 2027-01-10 | fixed |
| [A promotion left a source taking writes through a router that the follower was not given](standby/bug-promotion_leaves_a_source_with_an_unlisted_router_taking_writes.md) | 2027-01-10 | fixed |
| [A promotion left a source with a silent group taking writes](standby/bug-promotion_leaves_a_source_with_a_silent_group_taking_writes.md) | 2027-01-10 | fixed |
| [A promotion that waited for a vouching hid the standby's loss](standby/bug-promotion_that_waits_for_a_vouching_hides_the_standbys_loss.md) | 2027-01-10 | fixed |
| [A promotion took a source that was full of connections for lost](standby/bug-promotion_takes_a_source_in_a_rush_of_connections_for_lost.md) | 2027-01-10 | fixed |
| [A promotion while catching up kept a dropped user](standby/bug-promotion_while_catching_up_keeps_a_dropped_user.md) | 2027-01-10 | fixed |
| [A restore on the source took the standby's key zones away](standby/bug-restore_on_the_source_takes_the_standbys_key_zones_away.md) | 2027-01-10 | fixed |
| [A revoked right stayed on a standby that had the role](standby/bug-right_revoked_on_the_source_stays_on_a_standby_that_had_the_role.md) | 2027-01-10 | fixed |
| [A standby and its promotion lacked an acknowledged index](standby/bug-standby_and_its_promotion_lack_an_acknowledged_index.md) | 2027-01-10 | fixed |
| [A standby kept a collection without its source's options](standby/bug-standby_zone_range_makes_a_collection_without_its_options.md) | 2027-01-10 | fixed |
| [A standby that was copied before the upgrade lets upserts race](standby/bug-standby_copied_before_the_upgrade_lets_upserts_race.md) | 2027-01-10 | fixed |
| [A standby with a vouched catalog followed, but could never be promoted](standby/bug-standby_with_a_vouched_catalog_follows_but_can_never_be_promoted.md) | 2027-01-10 | fixed |
| [A standby's copy dropped documents that shared a unique key](standby/bug-standby_copy_drops_documents_that_share_a_unique_key.md) | 2027-01-10 | fixed |
| [A stopped source went on evicting without its standby](standby/bug-stopped_source_goes_on_evicting_without_its_standby.md) | 2027-01-10 | fixed |
| [A transaction that was called aborted committed after a switch](standby/bug-aborted_transaction_commits_after_a_planned_switch.md) | 2027-01-10 | fixed |
| [An @ in the source's address made a promotion leave it running](standby/bug-at_sign_in_the_sources_address_makes_a_promotion_leave_it_running.md) | 2027-01-10 | fixed |
| [Hiding an index cost the standby a whole copy](standby/bug-hiding_an_index_costs_the_standby_a_whole_copy.md) | 2027-01-10 | fixed |
| [Making the source's `admin` again took the standby's own password](standby/bug-remaking_the_sources_admin_takes_the_standbys_own_password.md) | 2027-01-10 | fixed |
| [One plain update of a small document cost a whole copy](standby/bug-one_plain_update_of_a_small_document_costs_the_standby_a_whole_copy.md) | 2027-01-10 | fixed |
| [Removing a standby's vouched group hid its loss](standby/bug-removing_a_standbys_vouched_group_hides_its_loss.md) | 2027-01-10 | fixed |
| [Removing a vouched group let the follower overwrite the standby](standby/bug-removing_a_vouched_group_lets_the_follower_overwrite_the_standby.md) | 2027-01-10 | fixed |
| [Repeating `promote` did not stop an old source that had come back](standby/bug-repeated_promotion_leaves_a_returned_source_taking_writes.md) | 2027-01-10 | fixed |
| [Sharding by a field that was being updated cost a whole copy](standby/bug-sharding_under_updates_of_the_key_costs_the_standby_a_whole_copy.md) | 2027-01-10 | fixed |
| [The follower opened a standby with a vouched catalog for writes](standby/bug-follower_opens_a_standby_with_a_vouched_catalog_for_writes.md) | 2027-01-10 | fixed |
| [The standby's commands advised a wrong flag](standby/bug-standby_commands_advise_a_wrong_flag.md) | 2027-01-10 | fixed |
| [`cluster status` called a stopped source healthy](standby/bug-cluster_status_calls_a_stopped_source_healthy.md) | 2027-01-10 | fixed |
| [`clusterManager` could stop a cluster that had no standby, for good](standby/bug-cluster_manager_stops_a_cluster_without_a_standby_for_good.md) | 2027-01-10 | fixed |

## Storage

| Page | Date | Status |
|---|---|---|
| [A compaction swept by a horizon that a crash could take back](storage/bug-sweep-by-an-unflushed-horizon.md) | 2027-01-05 | fixed |
| [A first start that failed erased acknowledged writes](storage/bug-failed_first_start_erases_acknowledged_writes.md) | 2027-01-05 | fixed |
| [A log file was missing for a moment while it was set aside](storage/bug-log-file-missing-while-it-is-set-aside.md) | 2027-01-05 | fixed |
| [A member served another group's store as its own](storage/bug-another_groups_store_is_trusted.md) | 2027-01-05 | fixed |
| [A member that had been away had no room to resync](storage/bug-lagging_member_has_no_room_to_resync.md) | 2027-01-05 | fixed |
| [A member whose disk filled as it installed a copy waited for space for ever](storage/bug-failed_install_waits_for_space_for_ever.md) | 2027-01-05 | fixed |
| [A primary whose store could write nothing kept the lead](storage/bug-primary_with_a_stuck_store_keeps_the_lead.md) | 2027-01-05 | fixed |
| [A read error at the start erased the store](storage/bug-passing_read_error_at_start_erases_the_store.md) | 2027-01-05 | fixed |
| [A read error passed for the end of the log](storage/bug-unreadable_log_segment_passes_as_sound.md) | 2027-01-05 | fixed |
| [A resync copied the same rot for ever](storage/bug-resync_copies_the_same_rot_for_ever.md) | 2027-01-05 | fixed |
| [A store never resumed after a quota](storage/bug-store_never_resumes_after_a_quota.md) | 2027-01-05 | fixed |
| [A stored term below the last entry's panicked a member](storage/bug-stored-term-below-its-entries.md) | 2027-01-05 | fixed |
| [An old disk that came back with its old mark voted at once](storage/bug-old_disk_restored_with_its_mark.md) | 2027-01-05 | fixed |
| [Commits used up the disk reserve, and then reads stopped](storage/bug-commits_overrun_the_disk_reserve.md) | 2027-01-05 | fixed |
| [One backup's full disk filled the other two with log](storage/bug-one_full_disk_fills_the_other_two.md) | 2027-01-05 | fixed |
| [One disk from before a rebuild took its group over](storage/bug-disk_from_before_a_rebuild_takes_over.md) | 2027-01-05 | fixed |
| [One flipped bit in the MANIFEST hung a node](storage/bug-flipped_bit_in_manifest_hangs_a_node.md) | 2027-01-05 | fixed |
| [Rot could gather unseen in a quiet group's logs](storage/bug-rot_gathers_unseen_in_quiet_logs.md) | 2027-01-05 | fixed |
| [A hung disk under the audit log held a router's threads](storage/bug-hung-audit-disk-holds-a-routers-thread.md) | 2027-01-09 | fixed |
| [A large insert into a capped collection starved](storage/bug-large_insert_into_a_capped_collection_starves.md) | 2027-01-09 | fixed |
| [A large insert into a capped collection took minutes](storage/bug-large_insert_into_a_capped_collection_takes_minutes.md) | 2027-01-09 | fixed |
| [A new fifth member took its sound disk for lost](storage/bug-new_fifth_takes_its_disk_for_lost.md) | 2027-01-09 | fixed |
| [A refused insert evicted from a capped collection](storage/bug-refused_insert_evicts_from_a_capped_collection.md) | 2027-01-09 | fixed |
| [A removal blamed cursors for a catalog short of room](storage/bug-removal_blames_cursors_for_a_catalog_short_of_room.md) | 2027-01-09 | fixed |
| [A store that had been set aside waited for a copy that it did not need](storage/bug-emptied_store_waits_for_a_needless_copy.md) | 2027-01-09 | fixed |
| [A timed-out insert leaves a capped collection past its cap](storage/bug-timed_out_insert_leaves_a_capped_collection_past_its_cap.md) | 2027-01-09 | open |
| [An old disk's word had a sound one set aside](storage/bug-old_disk_has_a_sound_one_set_aside.md) | 2027-01-09 | fixed |
| [An upsert into a capped collection changed the oldest match for the newest](storage/bug-upsert_into_a_capped_collection_changes_the_oldest_match_for_the_newest.md) | 2027-01-09 | fixed |
| [An upsert into a large capped collection was refused](storage/bug-upsert_into_a_large_capped_collection_is_refused.md) | 2027-01-09 | fixed |
| [Held history that filled the catalog's disks could not be released](storage/bug-held_history_that_fills_the_catalogs_disk_cannot_be_released.md) | 2027-01-09 | fixed |
| [Two tests of sizes failed by chance](storage/bug-tests-of-sizes-fail-by-chance.md) | 2027-01-09 | fixed |
| [A reused `_id` took its group down when its history expired](storage/bug-reused_id_freezes_its_group_once_history_expires.md) | 2027-01-10 | fixed |

## Transactions

| Page | Date | Status |
|---|---|---|
| [A busy counter never caught up after a pause](transactions/bug-hot_counter_never_recovers_from_a_pause.md) | 2027-01-05 | fixed |
| [A commit that only its pins outlived was called aborted](transactions/bug-commit_that_only_pins_outlive_is_called_aborted.md) | 2027-01-05 | fixed |
| [A failed `updateMany` did not count what its first request had changed](transactions/bug-update-many-does-not-count-its-first-copy.md) | 2027-01-05 | fixed |
| [A full router left documents locked](transactions/bug-full_router_leaves_documents_locked.md) | 2027-01-05 | fixed |
| [A join too large to hold back waited for a group that it did not read](transactions/bug-large_join_waits_for_unrelated_group.md) | 2027-01-05 | fixed |
| [A join waited for a group that it did not read](transactions/bug-join_waits_for_unrelated_group.md) | 2027-01-05 | fixed |
| [A large join waited for a stranded write](transactions/bug-large_join_waits_for_a_stranded_write.md) | 2027-01-05 | fixed |
| [A prepared increment held up searches for other documents](transactions/bug-stuck_increment_blocks_other_documents.md) | 2027-01-05 | fixed |
| [A router that was cut off from a group saw a later write without an earlier one](transactions/bug-cut_off_router_sees_later_write_without_earlier.md) | 2027-01-05 | fixed |
| [A scan that waited for a lost group missed a document that had left it](transactions/bug-scan-joins-a-successor-to-older-pages.md) | 2027-01-05 | fixed |
| [A shared counter spread an outage to other documents](transactions/bug-shared_counter_spreads_an_outage.md) | 2027-01-05 | fixed |
| [A shared increment turned `$currentDate` back](transactions/bug-shared_increment_turns_current_date_back.md) | 2027-01-05 | fixed |
| [A snapshot that began in `config` read at time zero](transactions/bug-snapshot_begun_in_config_reads_at_time_zero.md) | 2027-01-05 | fixed |
| [A sorted findAndModify never returned while its first document was busy](transactions/bug-sorted_find_and_modify_never_ends.md) | 2027-01-05 | fixed |
| [A sorted write starved behind a run of long transactions](transactions/bug-sorted_write_starves_behind_long_transactions.md) | 2027-01-05 | fixed |
| [A transaction committed after `TransientTransactionError`](transactions/bug-transient_error_then_half_commits.md) | 2027-01-05 | fixed |
| [A transaction hid a document from itself, by writing over its orphan](transactions/bug-transaction_writes_over_what_its_snapshot_shows.md) | 2027-01-05 | fixed |
| [A transaction saw a later write without an earlier one](transactions/bug-transaction_sees_later_write_without_earlier.md) | 2027-01-05 | fixed |
| [A transaction that was reported aborted committed in a lost group's successor](transactions/bug-aborted_transaction_commits_in_a_successor.md) | 2027-01-05 | fixed |
| [A transaction with one slow batch was wounded for ever](transactions/bug-slow_statement_is_wounded_for_ever.md) | 2027-01-05 | fixed |
| [A write that gave its shard key in `$expr` waited for an unrelated group](transactions/bug-write_by_expr_waits_for_unrelated_group.md) | 2027-01-05 | fixed |
| [A write that kept being overtaken got a write conflict](transactions/bug-overtaken_write_gets_a_conflict.md) | 2027-01-05 | fixed |
| [An aborted transaction's commit was acknowledged, if a write took its number](transactions/bug-commit_is_acknowledged_for_a_write_that_took_its_number.md) | 2027-01-05 | fixed |
| [An interrupted launcher left a process that it could not find](transactions/bug-launcher-leaves-a-process-it-cannot-find.md) | 2027-01-05 | fixed |
| [An upsert never returned if its new `_id` or unique key belonged to a busy document](transactions/bug-upsert_of_a_busy_id_never_ends.md) | 2027-01-05 | fixed |
| [Node's recipe named the previous transaction](transactions/bug-node_recipe_names_the_previous_transaction.md) | 2027-01-05 | fixed |
| [Parallel statements through two routers committed half of a transaction](transactions/bug-parallel_statements_through_two_routers_half_commit.md) | 2027-01-05 | fixed |
| [Scans that waited for one group blocked reads of the others](transactions/bug-waiting_scans_block_reads_in_healthy_groups.md) | 2027-01-05 | fixed |
| [The right of way made a whole collection wait for idle transactions](transactions/bug-right_of_way_waits_for_idle_transactions.md) | 2027-01-05 | fixed |
| [The same `findOne` gave two documents in one transaction](transactions/bug-find_one_changes_inside_transaction.md) | 2027-01-05 | fixed |
| [Transactions that shared a counter never committed](transactions/bug-sharing_transactions_never_commit.md) | 2027-01-05 | fixed |
| [Two kinds of write needed a group that they did not touch](transactions/bug-writes_need_an_unrelated_group.md) | 2027-01-05 | fixed |
| [Writes that were given up came back by a copy, and cost those acknowledged since](transactions/bug-given_up_writes_come_back_by_a_copy.md) | 2027-01-05 | fixed |
| [`updateMany` and `deleteMany` never ended beside a document that kept moving](transactions/bug-update_many_never_ends_beside_a_busy_document.md) | 2027-01-08 | fixed |
| [A forgotten group's commit was called aborted once the routers had restarted](transactions/bug-forgotten_groups_commit_is_called_aborted_once_routers_restart.md) | 2027-01-09 | fixed |
| [A new router found no primary to step down](transactions/bug-new_router_finds_no_primary_to_step_down.md) | 2027-01-09 | fixed |
| [A repair in a restored cluster of one group called half of a transaction committed](transactions/bug-repair_in_a_cluster_of_one_group_calls_half_committed.md) | 2027-01-09 | fixed |
| [A retried write to config applies twice](transactions/bug-retried_write_to_config_applies_twice.md) | 2027-01-09 | fixed |
| [A router that is cut off fails Node's transactions](transactions/bug-cut_off_router_fails_nodes_transactions.md) | 2027-01-09 | fixed |
| [A router that started beside a full catalog committed nothing](transactions/bug-router_started_beside_a_full_catalog_commits_nothing.md) | 2027-01-09 | fixed |
| [A status did not use a full catalog's reserve](transactions/bug-status_does_not_use_a_full_catalogs_reserve.md) | 2027-01-09 | fixed |
| [A transaction committed duplicates despite its own unique index](transactions/bug-transaction_commits_duplicates_despite_its_own_unique_index.md) | 2027-01-09 | fixed |
| [A transaction that begins with a status is run again for two minutes](transactions/bug-transaction_that_begins_with_a_status_reruns_for_two_minutes.md) | 2027-01-09 | fixed |
| [A transaction's cursor gave a document again](transactions/bug-transactions_cursor_gives_a_document_again.md) | 2027-01-09 | fixed |
| [An aborted transaction stops the balancer](transactions/bug-aborted_transaction_stops_the_balancer.md) | 2027-01-09 | fixed |
| [An aborted transaction's collection fails later queries](transactions/bug-aborted_transactions_collection_fails_later_queries.md) | 2027-01-09 | fixed |
| [An error among many requests waited for an election](transactions/bug-late-errors-among-many-requests.md) | 2027-01-09 | fixed |
| [An increment that could not apply would stop every primary](transactions/bug-increment-that-cannot-apply-stops-every-primary.md) | 2027-01-09 | fixed |
| [An increment with the simple collation never shared](transactions/bug-increment_with_the_simple_collation_never_shares.md) | 2027-01-09 | fixed |
| [An insert writes over a kept copy that has its `_id`](transactions/bug-insert_writes_over_a_kept_copy_with_its_id.md) | 2027-01-09 | fixed |
| [An upgrade stopped writes under a long collated list](transactions/bug-upgrade_stops_writes_under_a_long_collated_list.md) | 2027-01-09 | fixed |
| [Expiry aborted the transaction that made its collection](transactions/bug-expiry_aborts_the_transaction_that_makes_its_collection.md) | 2027-01-09 | fixed |
| [Node's recipe for an ID names a later transaction](transactions/bug-node_recipe_names_a_later_transaction.md) | 2027-01-09 | fixed |
| [Transactions in doubt raised no alert while no router was running](transactions/bug-transactions_in_doubt_without_a_router_raise_no_alert.md) | 2027-01-09 | fixed |
| [A batch was sent back by each of its groups](transactions/bug-batch_is_sent_back_by_each_of_its_groups.md) | 2027-01-10 | fixed |
| [A cut failed Node's transactions that waited for a connection](transactions/bug-cut_off_router_fails_nodes_transactions_that_wait_for_a_connection.md) | 2027-01-10 | fixed |
| [A forgotten group's commit was called aborted in a cluster from 0.3.0](transactions/bug-forgotten_groups_commit_is_called_aborted_until_finalize.md) | 2027-01-10 | fixed |
| [A hinted findOne showed write skew beside a shared increment](transactions/bug-hinted_find_one_shows_write_skew_beside_a_shared_increment.md) | 2027-01-10 | fixed |
| [A plain write that had waited missed an acknowledged transaction](transactions/bug-plain_write_that_waited_for_a_lock_misses_an_acknowledged_transaction.md) | 2027-01-10 | fixed |
| [A slow holder is aborted though its driver's pool has room](transactions/bug-slow_holder_is_aborted_though_its_pool_has_room.md) | 2027-01-10 | fixed |
| [A sorted job queue fell behind beside transactions that added jobs](transactions/bug-sorted_job_queue_falls_behind_beside_transactions_that_add_jobs.md) | 2027-01-10 | fixed |
| [A write in a full pool can use up its driver's retries](transactions/bug-crowded_write_is_sent_back_by_each_group_that_it_moves_to.md) | 2027-01-10 | fixed |
| [Queued transactions took the connection that their holder needed](transactions/bug-queued_transactions_take_the_connection_that_their_holder_needs.md) | 2027-01-10 | fixed |
| [Transactions that only read took turns at a busy document](transactions/bug-transactions_that_only_read_take_turns_at_a_busy_document.md) | 2027-01-10 | fixed |
| [Transactions' upserts of one `_id` race under the command's collation](transactions/bug-transactions_upserts_of_one_id_race_under_the_commands_collation.md) | 2027-01-10 | fixed |
