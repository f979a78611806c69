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
- [The drills](drills.md)
- [Failures at the full peak](failures-at-the-peak.md)
- [The black-box check](black-box-check.md)
- [Checking shared increments](checking-shared-increments.md)
- [Checking global indexes, joins, `$out`, expiry and restores](checking-global-indexes.md)
- [Checking the query language against MongoDB](checking-against-mongodb.md)
- [Answers that were silently different](same-answers.md)
- [An independent review](independent-review.md)
- [A second hunt for requests that stop a group](second-hunt.md)
- [A third hunt](third-hunt.md)
- [Failures that were seen once](unexplained-failures.md)
- [The last checks](final-checks.md)
- [An independent check of the promises](independent-check.md)
- [The same check, repeated on the round of fixes](checks-of-the-last-round.md)
- [A coverage count that was wrong](a-coverage-count-that-was-wrong.md), and [other tests that were changed](changed-tests.md)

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
- [One object kept a backup of 59a52e3 from being restored](bug-first-release-backup-refused-whole.md)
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
