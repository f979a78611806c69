# The journal

One page for each decision: the problem and how we knew, what was tried with its numbers, and what failed.

**Replication**
- [The log holds rows, and only a primary has a shard](physical-log.md)
- [The log's files](log-format.md)
- [Noticing a change of format](format-versions.md)
- [Failover, and what replication costs](failover.md)
- [Replacing a silent primary in half a second](silent-primaries.md)
- [Members that are neither well nor dead](grey-failures.md)
- [The restart gate](restart-gate.md)
- [Writes that vouching gives up](given-up-writes.md)
- [Resync](resync.md)
- [Replacing a member: a new node in the same place](replacing-members.md)
- [Restarts and handovers that clients do not notice](unnoticed-restarts.md)

**Transactions and time**
- [One round to commit, against a logged decision](commit-rounds.md)
- [One fate for each transaction ID](one-fate.md)
- [Routers settle transactions in doubt](settling-through-routers.md)
- [Who waits, and who is wounded](locks-and-waiting.md)
- [Hot documents: escrow, queues by age, and locking at the read](hot-documents.md)
- [Backlogs that do not drain, and convoys](backlogs.md)
- [A collapse at sixty groups: reruns, and hubs found by a unique key](hub-collapse.md)
- [Locking at the first read, and updates that need no round trip](deferred-writes.md)
- [Leases on locks](leases.md)
- [The busiest item: who goes first, and who need not wait](busiest-item.md)
- [Next in line: notices, ranks, and what still limits the busiest item](next-in-line.md)
- [A fresh read across groups in one round](fresh-reads.md)
- [Reads without the shard key](reads-without-the-shard-key.md)
- [Global indexes that only choose groups](global-indexes.md)
- [Queries that go to every group](queries-to-every-group.md)
- [Queries without the shard key, at the full peak](wide-at-the-peak.md)
- [Entries written first, or in the same transaction](written-first-or-together.md)
- [Writes whose keepers are all down](lost-keepers.md)
- [Routers' clocks run at half speed after a jump](clocks-after-an-election.md)
- [Writing one document without its shard key](writes-without-the-shard-key.md)
- [Changing a shard key](changing-a-shard-key.md)
- [One `_id` in two groups](twins.md)
- [Late copies of a retryable write](late-copies.md)
- [A transaction run again under its old ID](reruns.md)
- [Changing a collection beside unrelated traffic](changes-under-load.md)

**Storage**
- [Versions as deltas, and index entries without versions](versions-and-indexes.md)
- [Whole documents against deltas](whole-or-deltas.md)
- [How RocksDB is set up](rocksdb.md)
- [Values inline against blob files](blob-files.md)
- [A document updated a million times](worn-documents.md)
- [Queues: scans that leap over the dead](queues.md)
- [Long work beside live requests](long-work.md)
- [The stalls in the tail](stalls.md)
- [Ten minutes on data beyond the cache](ten-minutes.md)
- [Why long runs get slower](long-runs.md)
- [Reads from disk, off the primary's thread](reads-from-disk.md)
- [Backups are snapshot reads](backups.md)
- [Every state can be backed up, and every backup restores](every-backup-restores.md)

**Routers and drivers**
- [The router is async code on an executor of its own](router-core.md)
- [The catalog is ordinary documents](catalog.md)
- [Moving ranges, balancing them, and removing groups](moving-ranges.md)
- [Growing at the peak: a handover concerns two groups](growing-at-the-peak.md)
- [Sparing a group that holds a hub](sparing-busy-groups.md)
- [Many moves at once, which resume, and cost only their range](many-moves.md)
- [Speaking to drivers](wire-protocol.md)
- [Renames, expiry and views, with nobody in charge](renames-and-expiry.md)
- [Choosing indexes, and figures that cost little](planner.md)
- [Documents stay as bytes](raw-documents.md)
- [Pipelines: joins, partial groups and one memory budget](pipelines.md)

**Security**
- [Logins, signed times, and whose a session is](logins.md)
- [TLS, and what it costs](tls.md)
- [Limits on clients, their memory and logins, and on regular expressions](limits.md)
- [One budget for all work on a client's input, and PCRE2](work-budget.md)

**Operating it**
- [Watching a cluster](watching.md)
- [Nothing grows without bound, but status](bounds.md)
- [One request fails alone](containment.md)

**Speed**
- [The baseline](baseline.md)
- [The load generator has its own client](load-generator.md)
- [What the load generators were hiding](honest-generators.md)
- [Threads and sockets](threads.md)
- [CPU per write: the request path](cpu-per-write.md)
- [Room on a primary's thread, and cheaper backups](room-on-the-thread.md)
- [What the safety fixes cost the main job](cost-of-safety.md)
- [Where the 8% went, and six ways to a cheaper write](fewer-wake-ups.md)
- [Past capacity, transactions go first](overload.md)
- [Measuring side by side, and a queue that lost](side-by-side.md)
- [Sixty groups: what broke](sixty-groups.md)
- [RocksDB is compiled once](build-cache.md)

**Evidence, and the bugs that it found**
- [The simulator](simulator.md), and [what it found](bugs-found-by-simulation.md)
- [Model checking](model-checking.md)
- [Fuzzing](fuzzing.md)
- [The drills](drills.md), and [a false alarm of `long-partition`](long-partition-burst.md)
- [Failures at the full peak](failures-at-the-peak.md)
- [The black-box check](black-box-check.md)
- [Checking shared increments](checking-shared-increments.md)
- [Checking global indexes, joins, `$out`, expiry and restores](checking-global-indexes.md)
- [Checking the query language against MongoDB](checking-against-mongodb.md)
- [Answers that were silently different](same-answers.md)
- [An independent review](independent-review.md)
- [A second hunt for requests that stop a group](second-hunt.md)
- [A third hunt](third-hunt.md)
- [A fourth hunt: renames and accepted losses](fourth-hunt.md)
- [Failures that were seen once](unexplained-failures.md)
- [The last checks](final-checks.md)
- [An independent check of the promises](independent-check.md)
- [The same check, repeated on the round of fixes](checks-of-the-last-round.md)
- [A coverage count that was wrong](a-coverage-count-that-was-wrong.md), and [other tests that were changed](changed-tests.md)
- [The fixes' tests, run against 59a52e3](tests-against-59a52e3.md)
- [Every suspicion and loosened check of 59a52e3, with its verdict](suspects.md)
- [Suspect: a successor reads documents on its own thread](suspect-inherit-reads-on-the-thread.md)
- [Limits that were thought unavoidable](unavoidable.md), and [exceptions that the fixes added](exceptions-added.md)
- [Why each request ends](why-each-request-ends.md)

**The round of fixes: one page for each bug.** Those that are still open are in [the README](../README.md#known-issues).
- [One deep update destroyed a group](bug-one_deep_update_destroys_a_group.md)
- [A reader cut a router off from a group](bug-reader_cuts_a_router_off_from_a_group.md)
- [A transaction overwrote an acknowledged update after reading a limited cursor](bug-lost_update_after_limited_cursor.md)
- [A rename during a drain destroyed its collection](bug-rename_during_drain_loses_collection.md)
- [A refused `createIndexes` left its TTL index](bug-refused_create_indexes_leaves_a_ttl_index.md)
- [A late copy of an import's `drop` dropped what it had loaded](bug-import_repeats_drop_and_loses_documents.md)
- [A rename ran twice, or answered ok without having run](bug-rename_misjudges_its_own_outcome.md)
- [A late `dropIndexes` took a restored collection's unique index](bug-restore_loses_a_unique_index_to_a_paused_router.md)
- [A late `createIndexes` made a finished restore look unfinished](bug-paused_router_unfinishes_a_restore.md)
- [`collMod` and `dropIndexes` stayed half done](bug-coll_mod_left_half_done.md)
- [`$out` threw away its target's new index and validator](bug-out_discards_new_unique_index.md)
- [`dropDatabase` missed a collection that was renamed meanwhile](bug-drop_database_misses_renamed_collection.md)
- [A rename during `shardCollection` left the key behind](bug-rename_during_sharding_leaves_key_behind.md)
- [A machine that returned after its name was taken voted at once](bug-old_machine_returns_after_its_name_was_taken.md)
- [One disk from before a rebuild took its group over](bug-disk_from_before_a_rebuild_takes_over.md)
- [A second vouching for the same disks used the same terms](bug-second_vouching_reuses_terms.md)
- [A member served another group's store as its own](bug-another_groups_store_is_trusted.md)
- [`addShard` accepted a group that held another catalog's collections](bug-add_shard_accepts_a_group_that_holds_data.md)
- [A router read a removed group's ranges from the group that was formed in its place](bug-removed_group_formed_again_is_believed.md)
- [`cluster remove-group` drained another cluster's group](bug-remove_group_asks_another_cluster.md)
- [`addShard` accepted a list that lacked members, or had two swapped](bug-add_shard_accepts_a_group_it_will_lose.md)
- [An old disk that came back with its old mark voted at once](bug-old_disk_restored_with_its_mark.md)
- [A read error at the start erased the store](bug-passing_read_error_at_start_erases_the_store.md)
- [A read error passed for the end of the log](bug-unreadable_log_segment_passes_as_sound.md)
- [A first start that failed erased acknowledged writes](bug-failed_first_start_erases_acknowledged_writes.md)
- [One slow clock expired documents that had just been renewed](bug-slow_clock_expires_fresh_documents.md)
- [One fast machine expired documents early](bug-one_fast_machine_expires_documents_early.md)
- [Importing a renamed file replaced the live collection](bug-import_of_a_renamed_file_replaces_the_live_collection.md)
- [A resumed restore exited 0 with collections missing](bug-resumed_restore_skips_missing_collections.md)
- [An import skipped a collection named `prelude`](bug-export_and_import_change_data_silently-prelude.md)
- [An export left out `local` and `system.` collections](bug-export_and_import_change_data_silently-reserved-names.md)
- [An import replaced empty timestamps](bug-export_and_import_change_data_silently-timestamps.md)
- [One view made a whole backup unrestorable](bug-one_view_makes_backup_unrestorable.md)
- [One deep validator stopped every backup](bug-one_validator_stops_all_backups.md)
- [Nested code in a validator stopped every backup](bug-nested_code_in_a_validator_stops_all_backups.md)
- [Date arithmetic was out by an hour, or a millisecond](bug-wrong_answers_dates-arithmetic.md)
- [The calendar ended before 9999-12-31](bug-wrong_answers_dates-last-day.md)
- [`onError` replaced good dates](bug-wrong_answers_dates-unread-forms.md)
- [A server-made `_id` had a random time](bug-wrong_answers_updates-made-id.md)
- [`$merge` inserted a dotted name as one field](bug-wrong_answers_updates-merge-dotted.md)
- [`$currentDate` gave documents the same timestamp](bug-wrong_answers_updates-timestamps.md)
- [An upsert with `$expr` inserted duplicates](bug-wrong_answers_updates-upsert-with-expr.md)
- [A late copy of an insert made its collection again](bug-late_retry_makes_a_dropped_collection_again.md)
- [A change of shard key moved the snapshot without checking its own command](bug-shard_key_change_moves_snapshot_unchecked.md)
- [The same `findOne` gave two documents in one transaction](bug-find_one_changes_inside_transaction.md)
- [A match that changed nothing outlived its collection](bug-unchanged_match_outlives_its_collection.md)
- [Write skew got past a common counter when a collection was replaced](bug-write_skew_when_a_collection_is_replaced.md)
- [A shared increment's guard was false at the snapshot that its transaction moved to](bug-shared_guard_is_false_at_the_moved_snapshot.md)
- [A cursor resumed on a half-built index](bug-cursor_resumes_on_half_built_index.md)
- [An ambiguous hint took the oldest index](bug-wrong_answers_indexes-ambiguous-hint.md)
- [A sparse index missed documents with arrays](bug-wrong_answers_indexes-sparse.md)
- [A hint narrowed a query by another index than it read](bug-hint_by_pattern_narrows_with_another_index.md)
- [A divided `$in` missed undefined shard keys](bug-split_list_misses_undefined_shard_keys.md)
- [`collStats` counted a write that was then rolled back](bug-coll_stats_counts_a_write_that_rolls_back.md)
- [A `$jsonSchema` rule on a dotted name checked nothing](bug-wrong_answers_validators_and_views-dotted-names.md)
- [`system.views` and `admin.system.users` read as empty](bug-wrong_answers_validators_and_views-system-collections.md)
- [`collMod` dropped a view's pipeline](bug-wrong_answers_validators_and_views-view-pipeline.md)
- [A snapshot that began at a missing collection saw half of a transaction](bug-snapshot_of_a_missing_collection_sees_half.md)
- [A snapshot that began in `config` read at time zero](bug-snapshot_begun_in_config_reads_at_time_zero.md)
- [A snapshot's second read changed when a view took the name, or lost it](bug-snapshot_changes_when_a_view_takes_the_name.md)
- [A shared increment turned `$currentDate` back](bug-shared_increment_turns_current_date_back.md)
- [Racing upserts by `_id` both inserted, and a move then showed the other](bug-racing_upserts_then_a_move_go_backwards.md)
- [A range move stopped an `updateMany` whose matches shared an `_id`](bug-move_stops_update_many_half_way.md)
- [A change of shard key was refused as a duplicate of its own document](bug-overtaken_change_of_shard_key_reports_a_duplicate.md)
- [A refused retryable insert took effect later, and an applied one was refused](bug-refused_insert_takes_effect_later.md)
- [A retry that outlived its receipt applied again after a move](bug-expired_retry_applies_twice.md)
- [After a status query and a move, an applied write's retry failed](bug-status_then_a_move_fails_an_applied_retry.md)
- [An aborted transaction left its index behind](bug-aborted_transaction_leaves_its_index.md)
- [A transaction saw a later write without an earlier one](bug-transaction_sees_later_write_without_earlier.md)
- [A transaction saw a later write without one that came through a fast router](bug-transaction_misses_a_write_through_a_fast_router.md)
- [A router that was cut off from a group saw a later write without an earlier one](bug-cut_off_router_sees_later_write_without_earlier.md)
- [`\p{Lu}` matched small letters](bug-wrong_answers_expressions-case-property.md)
- [A decimal `$log` missed whole answers](bug-wrong_answers_expressions-decimal-log.md)
- [Text beyond a decimal's range converted](bug-wrong_answers_expressions-decimal-range.md)
- [`$getField` read `$$ROOT`](bug-wrong_answers_expressions-get-field.md)
- [Names that were given twice](bug-wrong_answers_expressions-repeated-names.md)
- [A field that was removed and set again went last](bug-wrong_answers_admitted-field-order.md)
- [`$merge` stored `Timestamp(0, 0)`](bug-wrong_answers_admitted-merge-timestamps.md)
- [`$natural` order was that of `_id`](bug-wrong_answers_admitted-natural-order.md)
- [`nModified` was 0 for a replacement without `_id`](bug-wrong_answers_admitted-replacement-count.md)
- [A status turned from `aborted` to `committed`, and back](bug-status_turns_from_aborted_to_committed.md)
- [A transaction committed after `TransientTransactionError`](bug-transient_error_then_half_commits.md)
- [A committed transaction was `aborted` to every other user](bug-status_says_aborted_to_another_user.md)
- [Node's recipe named the previous transaction](bug-node_recipe_names_the_previous_transaction.md)
- [A restored cluster called committed transactions aborted](bug-restore_calls_committed_transactions_aborted.md)
- [Parallel statements through two routers committed half of a transaction](bug-parallel_statements_through_two_routers_half_commit.md)
- [One transaction ID committed twice](bug-one_transaction_id_commits_twice.md)
- [Reads that waited for prepared increments froze the new primary](bug-prepared_increments_freeze_the_new_primary.md)
- [Prepared transactions deposed every successor](bug-prepared_transactions_depose_every_successor.md)
- [Carrying out one decision deposed every primary](bug-one_decision_deposes_every_primary.md)
- [`shardCollection` and a drain undid each other for ever](bug-sharding_and_draining_never_end.md)
- [Renames starved listings and `removeShard`](bug-renames_starve_listings_and_drains.md)
- [One flipped bit in the MANIFEST hung a node](bug-flipped_bit_in_manifest_hangs_a_node.md)
- [A reboot during `cluster replace` stopped the group](bug-reboot_during_replace_stops_the_group.md)
- [`add-group` could not be repeated after a crash](bug-add_group_cannot_be_repeated_after_a_crash.md)
- [One `find` beside prepared increments stopped a primary](bug-find_beside_prepared_increments_stops_a_primary.md)
- [A collection that was made in a removed group could not be read](bug-collection_made_in_a_removed_group_cannot_be_read.md)
- [A collection named like one of `$out`'s was left out of backups](bug-backup_leaves_out_a_collection_named_like_outs.md)
- [A backup's own directory was not durable](bug-backup_never_syncs_its_parent.md)
- [`collStats` counted a moving range twice](bug-coll_stats_counts_a_moving_range_twice.md)
- [`collStats` counted none or a part of an acknowledged commit](bug-coll_stats_counts_part_of_a_commit.md)
- [A `create`, or the `drop` of a view, could run twice](bug-create-and-drop-of-a-view-ran-twice.md)
- [A cursor on one `_id` could repeat its document after a failover](bug-cursor_repeats_a_document_after_an_unreplicated_twin.md)
- [A backup of 59a52e3 did not always come back whole](bug-first-release-backup-refused-whole.md)
- [`$graphLookup` returned one of two documents that share an `_id`](bug-graph-lookup-drops-twins.md)
- [An import left a collection without the TTL on its shard key](bug-import_loses_the_ttl_of_a_shard_key.md)
- [A late write brought a dropped user back](bug-late_create_user_brings_a_user_back.md)
- [A log file was missing for a moment while it was set aside](bug-log-file-missing-while-it-is-set-aside.md)
- [`--new-group` was believed of an emptied member](bug-new-group-on-an-emptied-member.md)
- [`--replace-users` kept `customData` that the backup lacked](bug-replaced_user_keeps_custom_data.md)
- [A retry repeated an insert whose `_id` was made for an old route](bug-retry-repeats-an-insert-whose-id-was-made-early.md)
- [Seats stayed wrong after a group had lost its disks](bug-seats-after-lost-disks.md)
- [A change of shard key failed after a move that was long over](bug-shard-key-change-fails-after-an-old-move.md)
- [A `shardCollection` whose router died stayed half done](bug-sharding-left-by-a-dead-router.md)
- [A stored term below the last entry's panicked a member](bug-stored-term-below-its-entries.md)
- [`$topN` ordered arrays otherwise than MongoDB](bug-top-n-and-arrays.md)
- [A unique key was seen in two documents between the turns of a commit](bug-unique_key_seen_twice_between_turns.md)
- [A validator that named `$$NOW` refused every document](bug-validator-that-names-now.md)
- [A catalog that was vouched for on old disks gave out collection ids again](bug-vouched-catalog-reuses-collection-ids.md)
- [Writes that MongoDB refuses were carried out](bug-writes-that-mongodb-refuses.md)
- [One clock past the year 2106 used up cluster time](bug-a_clock_past_2106_uses_up_cluster_time.md)
- [An aborted transaction left its collection behind](bug-aborted_transaction_leaves_its_collection.md)
- [Aborted transactions kept huge errors](bug-aborted_transactions_keep_huge_errors.md)
- [An aggregation put a removed field last](bug-aggregation_forgets_a_removed_fields_place.md)
- [Three expressions answered as MongoDB 6.0, to clients that were told 8.0](bug-announces-8-and-follows-6.md)
- [An election in the catalog stalled healthy groups](bug-catalog_election_stalls_healthy_groups.md)
- [A clock that jumped behind a new cut hid a write from a transaction](bug-clock_jump_behind_a_cut_hides_a_write.md)
- [Two entries of a global index that collided hid a document](bug-colliding_entries_hide_a_document.md)
- [Commits used up the disk reserve, and then reads stopped](bug-commits_overrun_the_disk_reserve.md)
- [A copied document forgot a removed field's place](bug-copied_document_forgets_a_removed_fields_place.md)
- [Ten costly partial indexes kept a group electing](bug-costly_partial_indexes_depose_every_primary.md)
- [Costly TTL indexes froze every router](bug-costly_ttl_indexes_freeze_every_router.md)
- [Costly validators made every election last for 20 s](bug-costly_validators_prolong_every_election.md)
- [One `createIndexes` froze a router](bug-create_indexes_freezes_a_router.md)
- [`createIndexes` was told that it had failed, though its index lived on in another database](bug-create_indexes_misses_an_heir_in_another_database.md)
- [A cursor died after 256 moves](bug-cursor_dies_after_256_moves.md)
- [A cursor outlived its user's roles](bug-cursor_outlives_its_users_roles.md)
- [A router that was cut off from the catalog honoured revoked roles for ever](bug-cut_off_router_honours_revoked_roles.md)
- [`dbAdmin` was shown documents](bug-db_admin_is_shown_documents.md)
- [A deep comment hid a router from `killOp`](bug-deep_comment_hides_a_router_from_kill_op.md)
- [`dropDatabase` kept a write and removed a later one](bug-drop_database_keeps_an_earlier_write.md)
- [A find that gave no hint was told that its hint was bad](bug-dropped-index-blamed-on-a-hint.md)
- [A dropped user kept a user's allowance](bug-dropped_user_keeps_a_users_allowance.md)
- [Making a key escaped the work budget](bug-encoding_a_key_escapes_the_work_budget.md)
- [Every session that had ever written made moves slower](bug-expired_sessions_slow_every_move.md)
- [Failed multi-updates filled a router](bug-failed_multi_updates_fill_a_router.md)
- [A transaction that was reported aborted committed in a lost group's successor](bug-aborted_transaction_commits_in_a_successor.md)
- [A filter that excluded its own shard key lost its receipt](bug-filter_that_excludes_its_own_shard_key.md)
- [A router's first read of a view waited for the catalog](bug-first_read_of_a_view_waits_for_the_catalog.md)
- [A group with full disks could not be removed, nor freed by a drop](bug-full_group_cannot_be_removed.md)
- [A full router left documents locked](bug-full_router_leaves_documents_locked.md)
- [A group that was left joining was needed, unlisted and could not be removed](bug-group-left-joining.md)
- [A busy counter never caught up after a pause](bug-hot_counter_never_recovers_from_a_pause.md)
- [A join waited for a group that it did not read](bug-join_waits_for_unrelated_group.md)
- [A laggard that knew of lost writes kept quiet about them](bug-laggard_keeps_quiet_about_lost_writes.md)
- [A member that had been away had no room to resync](bug-lagging_member_has_no_room_to_resync.md)
- [Large entries held up heartbeats](bug-large_entries_hold_up_heartbeats.md)
- [Large replies starved other requests](bug-large_replies_starve_other_requests.md)
- [Large validators filled every router](bug-large_validators_fill_every_router.md)
- [Long `_id`s swelled a member's memory](bug-long_ids_swell_a_members_memory.md)
- [Long index keys stayed in every member's memory](bug-long_index_keys_stay_in_every_members_memory.md)
- [A machine restored with its memory loses writes (open)](bug-machine_restored_with_its_memory.md)
- [Writes that found no collection kept it from being made](bug-misses_keep_a_collection_from_being_made.md)
- [A range could move to a group whose build of an index had failed](bug-move-to-a-failed-index.md)
- [A move and a rename starved each other](bug-move_and_rename_starve_each_other.md)
- [A range move changed which twin a read or a write by `_id` met](bug-move_changes_which_twin_is_read.md)
- [Moves and index builds gave way to load for ever](bug-moves_give_way_for_ever.md)
- [New and missing collections waited for any group](bug-new_and_missing_collections_wait_for_any_group.md)
- [A new client got errors from a restart](bug-new_client_gets_errors_from_a_restart.md)
- [One backup's full disk filled the other two with log](bug-one_full_disk_fills_the_other_two.md)
- [One insert logged its collection's definition 63 times](bug-one_insert_logs_its_definition_for_each_index.md)
- [Open transactions filled a primary's memory](bug-open_transactions_fill_a_primary.md)
- [A write that kept being overtaken got a write conflict](bug-overtaken_write_gets_a_conflict.md)
- [Pipelined commands froze a router](bug-pipelined_commands_freeze_a_router.md)
- [A primary whose store could write nothing kept the lead](bug-primary_with_a_stuck_store_keeps_the_lead.md)
- [A backup that was cut off still passed `/ready`](bug-ready_outlasts_a_backups_use.md)
- [`/ready` told a stranger why](bug-ready_tells_a_stranger_why.md)
- [A relay dropped large messages](bug-relay_drops_large_messages.md)
- [A request that stopped one primary was given to the next](bug-relayed_request_stops_two_primaries.md)
- [A rename spread one group's outage to the others](bug-rename_spreads_an_outage.md)
- [Renames kept a drain from ending](bug-renames_starve_a_drain.md)
- [Replacing a well member could leave a write on one disk](bug-replacing_a_well_member_leaves_one_copy.md)
- [A restore compared counts, and not contents](bug-restore-compared-only-counts.md)
- [A restored transaction committed again](bug-restored_transaction_commits_again.md)
- [A resync copied the same rot for ever](bug-resync_copies_the_same_rot_for_ever.md)
- [A retry applied again once its dropped name was forgotten](bug-retry_after_a_name_is_forgotten_applies_twice.md)
- [A retryable write took a transaction's number](bug-retryable_write_takes_a_transactions_number.md)
- [Rot could gather unseen in a quiet group's logs](bug-rot_gathers_unseen_in_quiet_logs.md)
- [A transaction's second update of a document stopped its primary](bug-second_update_of_a_document_stops_a_primary.md)
- [A `shardCollection` that met an outage left its index behind](bug-sharding_in_an_outage_leaves_its_index.md)
- [A shared counter spread an outage to other documents](bug-shared_counter_spreads_an_outage.md)
- [A shared increment could change a shard key that was being given](bug-shared_increment_changes_a_coming_shard_key.md)
- [Transactions that shared a counter never committed](bug-sharing_transactions_never_commit.md)
- [A slow router that had just started stamped dates that expire at once](bug-slow-router-stamps-before-it-has-heard.md)
- [A transaction with one slow batch was wounded for ever](bug-slow_statement_is_wounded_for_ever.md)
- [Small validators filled every primary](bug-small_validators_fill_every_primary.md)
- [A sorted findAndModify never returned while its first document was busy](bug-sorted_find_and_modify_never_ends.md)
- [A session that nobody had heard of was `aborted`, and then committed](bug-status_of_an_unheard_session_says_aborted.md)
- [A compaction swept by a horizon that a crash could take back](bug-sweep-by-an-unflushed-horizon.md)
- [A store never resumed after a quota](bug-store_never_resumes_after_a_quota.md)
- [A member whose disk filled as it installed a copy waited for space for ever](bug-failed_install_waits_for_space_for_ever.md)
- [A stranger pinned a router's memory](bug-stranger_pins_router_memory.md)
- [A prepared increment held up searches for other documents](bug-stuck_increment_blocks_other_documents.md)
- [A group that replaced a lost one served routes and views that were stale](bug-successor_serves_a_stale_route.md)
- [A handover was undone when its donor was lost](bug-handover-lost-with-its-donor.md)
- [A stalled change gave a lost group's successor a stale definition](bug-stalled_change_misleads_a_successor.md)
- [A group that replaced a lost one answered for times before it was formed](bug-successor-answers-for-an-earlier-time.md)
- [A collection that the catalog had forgotten came back in its elections](bug-forgotten-collection-comes-back.md)
- [One database's owner could end any user's transactions](bug-tenant_kills_any_users_sessions.md)
- [A twin's change of shard key failed or not, by where ranges lived](bug-twins_fail_a_copy_or_a_new_shard_key.md)
- [An upsert never returned if its new `_id` or unique key belonged to a busy document](bug-upsert_of_a_busy_id_never_ends.md)
- [A group told of all its collections in one message](bug-usage-unpaged.md)
- [No view could be read while the catalog elected](bug-views_stall_while_the_catalog_elects.md)
- [Scans that waited for one group blocked reads of the others](bug-waiting_scans_block_reads_in_healthy_groups.md)
- [A web page could vouch for a node](bug-web_page_vouches_for_a_node.md)
- [A write to a twin stopped an `updateMany`, which then reported no change](bug-write_to_a_twin_stops_update_many.md)
- [Two kinds of write needed a group that they did not touch](bug-writes_need_an_unrelated_group.md)
- [The right of way made a whole collection wait for idle transactions](bug-right_of_way_waits_for_idle_transactions.md)
- [Shard keys of tiny decimals deposed a primary](bug-costly_shard_keys_depose_a_primary.md)
- [Costly TTL indexes in many databases kept a group busy](bug-costly_ttl_indexes_keep_a_group_busy.md)
- [Accepting one group's loss aborted an acknowledged transaction in another](bug-lost_group_aborts_an_acknowledged_transaction.md)
- [A retryable write can take a transaction's number while its seats are down (open)](bug-retryable_write_takes_a_number_without_its_seats.md)
- [An aborted transaction's commit was acknowledged, if a write took its number](bug-commit_is_acknowledged_for_a_write_that_took_its_number.md)
- [A write that was reported aborted became committed while a group was added](bug-aborted-write-misses-in-a-joining-group.md)
- [A backup held the collection of a transaction that it did not hold](bug-backup-holds-an-uncommitted-collection.md)
- [`collStats` read each group at its own time](bug-coll-stats-reads-each-group-at-its-own-time.md)
- [A drop was seen before a transaction whose write it took](bug-drop-seen-before-a-write-that-it-took.md)
- [A request that could match no key waited for one particular group](bug-empty_filter_waits_for_one_group.md)
- [Members that were equally starved passed the lead around](bug-equally_starved_members_pass_the_lead_around.md)
- [A machine that had been frozen stamped early dates](bug-frozen_machine_stamps_early_as_it_thaws.md)
- [Writes that were given up came back by a copy, and cost those acknowledged since](bug-given_up_writes_come_back_by_a_copy.md)
- [An import dropped a collection that it could not make again](bug-import-drops-what-it-cannot-make.md)
- [An insert was refused for the shard key of a dropped collection](bug-insert-refused-for-a-dropped-shard-key.md)
- [A lost keeper's successor hid other groups' documents while it joined](bug-joining-keeper-hides-documents.md)
- [Large definitions filled every primary](bug-large_definitions_fill_every_primary.md)
- [A listing missed a collection that a transaction had made](bug-listing-misses-a-new-collection.md)
- [A lost group's word that a collection was empty hid its successor's documents](bug-lost-groups-word-hides-writes.md)
- [Many partial indexes made a backup unrestorable](bug-many-partial-indexes-spoil-a-backup.md)
- [One database's users filled a router](bug-one_databases_users_fill_every_router.md)
- [A move's recipient waited for its donor](bug-recipient_waits_for_its_donor.md)
- [A removed donor seemed to have kept its range](bug-removed-donor-seems-to-keep-its-range.md)
- [A slow router stamped early dates while a member was down](bug-slow_router_stamps_early_with_a_member_down.md)
- [A sorted write starved behind a run of long transactions](bug-sorted_write_starves_behind_long_transactions.md)
- [A stale route waited for the group that a range had left](bug-stale_route_waits_for_a_former_owner.md)
- [A transaction read a view as it was before an acknowledged change](bug-transaction_reads_a_view_from_before_its_change.md)
- [A view was read by a definition that no longer held](bug-view-read-by-an-earlier-definition.md)
- [A view whose change lost its router needed the catalog for long](bug-view_left_without_its_sponsor.md)
- [A third hunt: locks, shared increments and commits in turns](third-hunt-commits.md)
- [A hunt in the catalog, in routes and in reads](third-hunt-ddl.md)
- [A third hunt: lost groups and a vouched catalog](third-hunt-lost-groups.md)
- [The third hunt: replicas, logs and stores](third-hunt-replica.md)
- [A third hunt: the store, the log and old versions](third-hunt-storage.md)
- [The third hunt: security](third-hunt-security.md)
- [A third hunt: the tools](third-hunt-tools.md)
- [A third hunt: transactions, retries and time](third-hunt-transactions.md)
- [A third hunt: the wire, the server and the launcher](third-hunt-wire.md)
- [The waits that remain under promise 5](waits-that-remain.md)
- [A backup lacked a collection that was still in use](bug-backup-amid-a-drop.md)
- [`dbStats` counted half of a transaction](bug-db_stats_counts_half_of_a_transaction.md)
- [A join too large to hold back waited for a group that it did not read](bug-large_join_waits_for_unrelated_group.md)
- [A lost group's commits were called aborted](bug-lost_group_calls_its_commits_aborted.md)
- [A read that spanned a loss saw half of a transaction](bug-read-sees-half-across-a-loss.md)
- [A global index lost a keeper's entries for good](bug-global-index-copied-from-a-successor.md)
- [A write that was not retryable applied twice, once its group was lost](bug-plain-write-applies-twice-after-a-loss.md)
- [A scan that waited for a lost group missed a document that had left it](bug-scan-joins-a-successor-to-older-pages.md)
- [Half of a transaction committed, once the group that had dropped it was lost](bug-lost_refusal_commits_half_of_a_transaction.md)
- [A change of shard key that a lost group had refused left a second copy of its document](bug-lost_refusal_copies_a_document.md)
- [A cluster restored with many sessions needed the catalog for good](bug-many-restored-sessions-wait-for-the-catalog.md)
- [A write that was not retryable could apply twice, or deny that it had applied](bug-plain-write-applies-twice-across-sharding.md)
- [A range moved from under a shard key that a transaction had used and left](bug-range_leaves_a_key_that_was_passed_through.md)
- [A replacement that was refused took effect](bug-refused-replacement-takes-effect.md)
- [A replaced member's disk was called disposable, though it held writes that were given up](bug-replaced-member-is-called-disposable.md)
- [`cluster replace` deleted the directory of a live member](bug-replace-deletes-a-live-member.md)
- [A write that had run was refused, once its name was a view's](bug-retry-refused-once-its-name-is-a-view.md)
- [A retry applied twice, once the group with its receipt was lost](bug-retry_applies_twice_once_its_receipt_is_lost.md)
- [A transaction missed a twin that it had itself brought into a group](bug-transaction_misses_its_own_twin.md)
- [A transaction hid a document from itself, by writing over its orphan](bug-transaction_writes_over_what_its_snapshot_shows.md)
- [A commit's first vote left its other groups unattended](bug-first-vote-leaves-the-other-groups-unattended.md)
- [A failed `updateMany` did not count what its first request had changed](bug-update-many-does-not-count-its-first-copy.md)
- [A global index hid a document that was upserted over an orphan](bug-upsert_over_an_orphan_is_not_posted.md)
- [Views waited for a catalog that was slow, and not silent](bug-views-wait-for-a-slow-catalog.md)
- [`updateMany` and `deleteMany` skipped a document, by a route from before the sharding](bug-update_many_by_a_route_from_before_sharding.md)
- [A write that gave its shard key in `$expr` waited for an unrelated group](bug-write_by_expr_waits_for_unrelated_group.md)
- [A randomised test that looks for one order](randomised-orders.md)
- [A third hunt: indexes, twins and moves](third-hunt-indexes.md)
- [Third hunt: writes that are sent again](third-hunt-resends.md)
- [A write that went on without its seats applied twice after a loss](bug-unseated_retry_applies_twice_after_a_loss.md)
- [A commit that only its pins outlived was called aborted](bug-commit_that_only_pins_outlive_is_called_aborted.md)
- [After the loss of a cluster's only group, its commits were called aborted](bug-only_groups_loss_calls_its_commits_aborted.md)
- [A backup that was taken after a loss called a commit aborted](bug-backup_after_a_loss_calls_a_commit_aborted.md)
- [An ID that is used again after a loss is called aborted (open)](bug-id_used_again_after_a_loss_is_called_aborted.md)
- [A write that went on without its seats is called aborted after a loss (open)](bug-unseated_write_is_called_aborted_after_a_loss.md)
- [A range moved from under a prepared pin](bug-range_leaves_a_prepared_pin.md)
- [A lease vouched for the absence of a twin](bug-lease_vouches_for_an_absent_twin.md)
- [An interrupted launcher left a process that it could not find](bug-launcher-leaves-a-process-it-cannot-find.md)
- [A write that was refused for a view ran later](bug-write_refused_for_a_view_runs_later.md)
- [A retry failed at its own `$$NOW`, though the write was applied](bug-retry_fails_at_its_own_now.md)
- [Two copies were refused, and a third went on](bug-outranked-miss-is-found-later.md)
- [A paused refusal disagreed with a miss](bug-paused_refusal_disagrees_with_a_miss.md)
- [A verdict was taken for another user's session](bug-verdict-is-taken-for-another-users-session.md)
- [A batch that stopped at its first statement was called committed](bug-stopped-batch-is-called-committed.md)
- [A failed write was called committed after a drop](bug-failed_write_is_called_committed_after_a_drop.md)
- [A copy with an old route was told "no match" though the write had run](bug-old-route-recalls-a-miss.md)
- [After a status query and a drop, an applied write's retry failed](bug-status_then_a_drop_fails_an_applied_retry.md)
- [A group's removal failed a write to a missing collection](bug-removal-fails-a-miss.md)
- [A status query failed the retry of a miss that a group slept through](bug-status_fails_the_retry_of_a_miss_that_a_group_slept_through.md)
- [A batch that had stopped went on in a late copy](bug-stopped_batch_goes_on_in_a_late_copy.md)
- [A write was told "no match" though a copy had run in a new group](bug-miss-overlooks-a-new-group.md)
- [A refusal was called final though a group had not stored it](bug-refusal-that-a-group-never-stored.md)
- [A retry under a reused name applied twice after a loss](bug-retry_under_a_reused_name_applies_twice_after_a_loss.md)
- [A dropped name waits for its old group (open)](bug-dropped_name_waits_for_its_old_group.md)
- [A rename waited for a group that failed late](bug-rename_waits_for_a_group_that_fails_late.md)
- [Long batches' receipts deposed a primary](bug-long_batches_receipts_depose_a_primary.md)
- [Large receipts deposed a primary](bug-large_receipts_depose_a_primary.md)
- [A parcel of sessions deposed a primary](bug-parcel_of_sessions_deposes_a_primary.md)
- [A full catalog stops reads of a collection that is being renamed (open)](bug-full_catalog_stops_reads_of_a_renamed_collection.md)
- [A full catalog strands a move, which stops backups and its collection (open)](bug-full_catalog_strands_a_move.md)
- [Many sessions keep a drain from ending (open)](bug-many_sessions_keep_a_drain_from_ending.md)
- [A wide listing of receipts held a primary](bug-wide-listing-of-receipts-holds-a-primary.md)
- [A move waits for a pin in another range (open)](bug-move_waits_for_a_pin_in_another_range.md)
- [The sort of one match differs from MongoDB's (open)](bug-sort_of_one_match_differs_from_mongodb.md)
- [A large join waited for a stranded write](bug-large_join_waits_for_a_stranded_write.md)
- [A view waited while the catalog and its sponsor were both down](bug-view_waits_for_the_catalog_and_its_sponsor.md)
- [A retry applied twice after a rename to a forgotten name](bug-rename-to-a-forgotten-name-misses-a-loss.md)
- [Losses that a vouched catalog had forgotten hid the next one](bug-forgotten-losses-hide-the-next.md)
- [A vouched sponsor was believed by a router that had not heard its term](bug-vouched-sponsor-is-believed-before-its-term-is-known.md)
- [A router that has not heard of a vouching counts forgotten losses](bug-cut_off_router_counts_forgotten_losses.md)
- [A vouched catalog forgets a refusal (open)](bug-vouching_forgets_a_refusal.md)
- [A move failed when a donor was removed](bug-move-fails-when-a-donor-is-removed.md)
- [A restore gave up at once if its routers were down](bug-restore-begun-while-routers-are-down.md)
