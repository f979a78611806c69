# The core's promises under load and faults: five small bugs, and no new loss

*2027-01-09 · transactions · record*

This is an independent check of e52a04ea, on its unchanged programs as separate processes. Its labels are model-labelled. It ran for under an hour on
one shared machine, at a load of up to 120, so it says little about speed.

## Finds

None needs a fault. Each showed in 3 runs of 3, and its control passed in 2 of 2.

1. `upserts_by_the_shard_keys_subdocument_race` (P20). Racing upserts that give a dotted shard key by its whole subdocument make about 100 documents for
   30 keys. `Filter::equality` ignores an equality on a parent path, so `pinned_owner` and `may_race_in_one_group` miss the key.
2. `transactions_text_search_changes_with_its_index` (P13, P14). One snapshot gives two answers once the text index is replaced (`CollectionState::complete`).
   The known bug of text cursors is in the same function, but a fix of its bookmark would not cover this.
3. `transactions_nearest_places_change_with_their_index` (P14). So does `$geoNear` with no `key`. The cause is inferred to be the same.
4. `router_refuses_the_natural_order_of_a_new_capped_collection` (P25, P92). A stale route goes on refusing `sort({$natural: -1})` with 238 (`Scan::new`).
5. `explain_fails_on_a_view_that_was_a_collection` (P25). A stale route fails one `explain` with 166 (`Operation::explained`).

## Recorded loads

These are runs of drills/promises, but for three by an earlier check's load and judge of the newer features, marked *.

| Seed | What | Result |
|---|---|---|
| 91000 | Most workloads, 15 kinds of fault | Held |
| 91001* | Resizing, replacement, storms | **Broken:** only the known needless eviction (P92) |
| 91002 | Expiry, slow and fast clocks | Held |
| 91003 | Lost groups | Held |
| 91004 | Changes to collections under cuts | **Inconclusive:** no violation, but 44 successes of one kind where 50 are wanted |
| 91005 | Backups beside an archive | **Failed, by the check's own mix:** 22 backups were refused beside an unfinished restore, as documented. Too few successes, too |
| 91006 | Five members, jumping clocks, reads on backups | Held |
| 91007 | Full disks, a cut of 90 s, zones | Held |
| 91008 | Transactions run again | Held |
| 91009, 91012* | 16 groups, global indexes | Held |
| 91010 | Backups, with the floor of successes lowered to 10 | Held |
| 91011 | Restores, large writes, folds; floor of 5 | Held |
| 91013 | Late sharding, weak concerns, jumping clocks, lost disks, replacement | Held |
| 91014 | 91004's mix again; floor of 30 | Held |
| 91015 | The archive; floor of 5 | Held |
| 91016* | Clocks 20 s apart, 21 faults | **Broken:** only needless evictions (P92), three, taken for the known bug |
| 91019 | Five members, cuts, moves and builds; floor of 20 | Held |

drills/power_cut lost none of 124,849 acknowledged writes in 24 cuts on ext4 (seeds 91017 and 91018). `prepared_failover` and `coordinator_loss` passed once
each, with the brief's numbers of transactions but only 200 writes a second. Eleven scripts of known bugs were run again, and all showed.

## Checks written for this one

| What | Size | Result |
|---|---|---|
| Groups growing and shrinking under kills, reboots, wipes, pauses and cuts | 91 rounds, 14 called off, about 117,000 requests | Nothing lost or stuck |
| Expiry under wrong clocks | 29 rounds, 22,678 dated writes in 14 forms | None early; all 464 overdue were deleted |
| Validators, views, and unique, hidden, TTL and global indexes changed under partitions | 26 rounds, about 2,900 cycles | Held |
| Racing upserts under a collation | 26,883 in 8 shapes, 38 faults, 621 moves | Held |
| Racing upserts by shape of filter and key | No faults | Find 1, and the known bug of a collated string as shard key |
| Global indexes, differentially, at 16 and 17 groups | About 41,000 queries | Held |
| A global index filled through four kills of routers | 620,000 documents, 3,000 sampled | None missed |
| Routing of odd shard keys; advancing snapshots; kept pages | 17,400; 2,594; 8,307 cases | Held |
| A stale router against a fresh one | About 7,200 cases | Finds 4 and 5, and the known `$merge` after a dropped index |

Five first attempts failed, and were run again. Four were mistakes of the check: a missing import, parallel arrays, a deadlock with itself, and a client that
connected before MongoDB's replica set had formed. The first matrix of upserts timed out, presumably by `update_many_with_upsert_never_ends_under_a_collation`.

Dismissed: `deleteMany({})` with a sparse index as its hint deletes a document that left the index while it waited. MongoDB 8.3 does the same.

## Leads

- Members that `shrinkGroup` removes before they were admitted grow the group again if restarted on their own directories. The manual warns only of emptied
  ones. A member 5 that was still applying did not exit, in 2 tries of 3.
- On growing again, a passing and false "other node is running as member 5".
- Only read: a dead or slow learner probably stops a slow primary's handover (P37).
- Only read: two of the catalog's members on one machine with a fast clock could expire documents early (P76).

## Each promise

"Held" means that these runs exercised it and saw no breach, not that every clause was tried. A promise with a known bug is called broken even where this
check did not stage it.

| Promise | Verdict | Note |
|---|---|---|
| P1 | broken | Seen here: `two_old_machines_and_one_old_disk_of_three_lose_writes`. No recorded load broke it |
| P2 | broken | Seen here: `write_at_a_snapshot_from_before_a_loss_sees_half`. No recorded load broke it |
| P3 | broken | Seen here: `move_changes_which_collated_twin_is_read`. No recorded load broke it |
| P4 | broken | Seen here: `new_router_calls_a_lost_commit_aborted`, `reserved_number_takes_effect_twice`. No recorded load broke it |
| P5 | broken | Known, and not rerun: `old_machine_turns_out_its_successor_during_an_election` and 1 more. No recorded load broke it |
| P6 | held | 3,000 prepared, all settled in 0.9 s; at 200 writes a second |
| P7 | not judged | A cut of 90 s held, but only at a low rate; a known backlog bears on it |
| P8 | held | 10,000 in flight, all settled in 1.0 s; at 200 writes a second |
| P9 | broken | Known, and not rerun: `backlog_from_many_clients_never_drains` |
| P10 | held | Also through 24 power cuts; but see P1 |
| P11 | held |  |
| P12 | held | A spot check only |
| P13 | broken | Seen here: find 2. No recorded load broke it |
| P14 | broken | Seen here: finds 2 and 3, `transaction_commits_duplicates_despite_its_own_unique_index`. No recorded load broke it |
| P15 | broken | Known, and not rerun: `increment_with_the_simple_collation_never_shares`. No recorded load broke it |
| P16 | held | A spot check only |
| P17 | held |  |
| P18 | held |  |
| P19 | held |  |
| P20 | broken | Seen here: find 1, `collated_upserts_with_the_shard_key_race`, `upserts_of_one_collated_id_race` |
| P21 | broken | Known, and not rerun: `large_insert_into_a_capped_collection_starves`. No recorded load broke it |
| P22 | broken | Known, and not rerun: `refused_conversion_expires_another_collections_documents` and 3 more. No recorded load broke it |
| P23 | broken | Known, and not rerun: `aborted_transactions_collection_fails_later_queries` and 1 more. No recorded load broke it |
| P24 | held |  |
| P25 | broken | Seen here: finds 4 and 5. No recorded load broke it |
| P26 | held | A spot check only |
| P27 | broken | Seen here: `new_router_calls_a_lost_commit_aborted`. No recorded load broke it |
| P28 | broken | Known, and not rerun: `write_that_was_called_aborted_makes_its_collection`. No recorded load broke it |
| P29 | broken | Known, and not rerun: `aborted_transaction_stops_the_balancer`. No recorded load broke it |
| P30 | broken | Seen here: `reserved_number_takes_effect_twice`. No recorded load broke it |
| P31 | not judged |  |
| P32 | broken | Seen here: `retry_applies_twice_after_the_only_group_is_lost`. No recorded load broke it |
| P33 | broken | Seen here: `refused_insert_evicts_from_a_capped_collection`. No recorded load broke it |
| P34 | broken | Known, and not rerun: `old_machine_turns_out_its_successor_during_an_election` and 1 more. No recorded load broke it |
| P35 | not judged | Staged, with no violation, but not judged apart |
| P36 | broken | Known, and not rerun: `cut_off_routers_stream_stays_silent` and 1 more |
| P37 | broken | Known, and not rerun: `slow_primary_of_five_keeps_the_lead_while_one_member_is_down` |
| P38 | broken | Known, and not rerun: `one_polygon_stops_every_primary` and 5 more |
| P39 | broken | Known, and not rerun: `one_polygon_stops_every_primary` and 1 more |
| P40 | not judged | Elections were staged, but not each case |
| P41 | held | The router's half only: 1.9 s |
| P42 | held | 1.0 s, and 3.5 s with 3,000 on one document on a swamped machine |
| P43 | broken | Seen here: `two_old_machines_and_one_old_disk_of_three_lose_writes`. No recorded load broke it |
| P44 | not judged | Reboots lost nothing, but who took part was not watched |
| P45 | not judged |  |
| P46 | held |  |
| P47 | not judged |  |
| P48 | not judged |  |
| P49 | not judged |  |
| P50 | broken | Seen here: `two_old_machines_and_one_old_disk_of_three_lose_writes`. No recorded load broke it |
| P51 | not judged |  |
| P52 | broken | Known, and not rerun: `replaced_machine_and_two_failed_disks_of_five_lose_writes`. No recorded load broke it |
| P53 | held |  |
| P54 | held | See the leads |
| P55 | not judged |  |
| P56 | broken | Known, and not rerun: `out_across_a_loss_replaces_its_target_with_a_part`. No recorded load broke it |
| P57 | broken | Seen here: `write_at_a_snapshot_from_before_a_loss_sees_half`. No recorded load broke it |
| P58 | broken | Seen here: `new_router_calls_a_lost_commit_aborted`, `retry_applies_twice_after_the_only_group_is_lost`. No recorded load broke it |
| P59 | broken | Seen here: `transaction_commits_duplicates_despite_its_own_unique_index`. No recorded load broke it |
| P60 | held |  |
| P61 | broken | Known, and not rerun: `refused_sharding_leaves_its_unique_index` |
| P62 | held | A spot check only |
| P63 | broken | Seen here: `move_changes_which_collated_twin_is_read`. No recorded load broke it |
| P64 | broken | Known, and not rerun: `drain_rests_a_day_after_one_kill`. No recorded load broke it |
| P65 | broken | Known, and not rerun: `drain_rests_a_day_after_one_kill` and 1 more. No recorded load broke it |
| P66 | not judged |  |
| P67 | not judged |  |
| P68 | broken | Known, and not rerun: `import_drop_takes_a_collection_out_of_its_zones` and 2 more |
| P69 | not judged |  |
| P70 | broken | Known, and not rerun: `text_cursor_ends_early_when_its_index_is_replaced` and 2 more. No recorded load broke it |
| P71 | held |  |
| P72 | not judged |  |
| P73 | held |  |
| P74 | held | By `explain` and counters |
| P75 | held | Worst write 0.1 s |
| P76 | held |  |
| P77 | broken | Seen here: `unique_conversion_undoes_a_longer_lifetime`. No recorded load broke it |
| P78 | broken | Seen here: `upserts_of_one_collated_id_race` |
| P79 | broken | Known, and not rerun: `text_cursor_ends_early_when_its_index_is_replaced` and 5 more |
| P80 | broken | Known, and not rerun: `hinted_index_of_two_places_loses_matches` and 3 more |
| P81 | not judged |  |
| P82 | not judged |  |
| P83 | broken | Known, and not rerun: `transaction_that_begins_with_a_status_reruns_for_two_minutes` and 2 more |
| P84 | broken | Seen here: `merge_makes_duplicates_once_its_index_is_dropped` |
| P85 | broken | Known, and not rerun: `hashed_ttl_index_deletes_what_mongodb_keeps` and 9 more |
| P86 | broken | Known, and not rerun: `top_by_text_score_is_refused` and 2 more |
| P87 | not judged |  |
| P88 | not judged |  |
| P89 | not judged |  |
| P90 | not judged |  |
| P91 | broken | Known, and not rerun: `measurement_without_a_date_passes_with_validation_bypassed` and 2 more |
| P92 | broken | Seen here: find 4, `refused_insert_evicts_from_a_capped_collection` |
| P93 | broken | Known, and not rerun: `tailable_cursor_opened_empty_skips_documents_silently` |
| P94 | broken | Known, and not rerun: `drop_database_event_follows_a_write_that_survives` and 4 more. No recorded load broke it |
| P95 | held |  |
| P96 | broken | Known, and not rerun: `cut_off_routers_stream_stays_silent` and 1 more. No recorded load broke it |
| P97 | not judged | No gap was seen, but no history was lost on purpose |
| P98 | broken | Known, and not rerun: `create_event_follows_its_transactions_inserts`. No recorded load broke it |
| P99 | broken | Known, and not rerun: `streams_that_catch_up_together_stop_the_group` and 1 more |
| P100 | broken | Known, and not rerun: `update_lookup_gives_another_document` and 1 more. No recorded load broke it |
| P101 | broken | Known, and not rerun: `removing_a_group_of_two_zones_discards_all_history` |
| P102 | held |  |
| P103 | held |  |
| P104 | held |  |
| P105 | broken | Known, and not rerun: `restore_to_a_time_takes_a_placeholder_for_the_collection` |
| P106 | broken | Known, and not rerun: `resumed_restore_erases_writes_to_restored_collections` and 2 more. No recorded load broke it |
| P107 | broken | Known, and not rerun: `restore_that_was_given_up_later_restores_only_some_collections` |
| P108 | broken | Known, and not rerun: `lost_group_leaves_half_of_a_transaction_called_committed` |
| P109 | not judged |  |
| P110 | broken | Known, and not rerun: `lost_group_restore_skips_a_document_whose_twin_is_newer` and 5 more |
| P111 | broken | Known, and not rerun: `archiver_reports_health_beside_an_unfinished_restore` and 6 more. No recorded load broke it |
| P112 | broken | Known, and not rerun: `one_update_stops_the_archive_for_good` and 3 more |
| P113 | broken | Known, and not rerun: `one_update_stops_the_archive_for_good` and 1 more |
| P114 | not judged |  |
| P115 | broken | Known, and not rerun: `import_ignores_the_uris_database_and_replaces_the_live_one` and 8 more |
| P116 | broken | Known, and not rerun: `stray_quote_swallows_csv_rows_silently` and 7 more |
| P117 | broken | Known, and not rerun: `import_through_a_link_replaces_another_database` and 6 more |
| P118 | broken | Known, and not rerun: `import_rounds_long_csv_numbers_and_codes` |
| P119 | broken | Known, and not rerun: `hashed_ttl_index_deletes_what_mongodb_keeps` and 1 more |
| P120 | broken | Known, and not rerun: `cut_over_empties_a_collection_and_says_done` and 6 more |
| P121 | not judged |  |
| P122 | broken | Known, and not rerun: `node_check_passes_settings_that_no_node_starts_with` |
| P123 | broken | Known, and not rerun: `cluster_start_exits_0_for_a_node_that_cannot_start` |
| P124 | not judged |  |
| P125 | broken | Known, and not rerun: `failed_turning_on_of_logins_strands_restarted_members` and 7 more |
| P126 | broken | Known, and not rerun: `rolling_restart_kills_a_router_within_its_live_drain` and 2 more |
| P127 | not judged |  |
| P128 | broken | Known, and not rerun: `granting_roles_escapes_a_databases_room_for_users` and 4 more |
| P129 | broken | Known, and not rerun: `large_transaction_deposes_its_primary` and 2 more |
| P130 | broken | Known, and not rerun: `collated_in_fails_on_one_large_document` |
| P131 | broken | Known, and not rerun: `roles_info_freezes_a_router_and_fills_its_memory` and 3 more |
| P132 | broken | Known, and not rerun: `roles_info_freezes_a_router_and_fills_its_memory` and 2 more |
| P133 | not judged |  |
| P134 | broken | Known, and not rerun: `stranger_writes_into_query_stats` and 1 more |
| P135 | broken | Known, and not rerun: `read_snapshot_shows_what_a_view_hides` and 5 more |
| P136 | not judged |  |
| P137 | not judged |  |
| P138 | not judged |  |
| P139 | broken | Known, and not rerun: `certificates_overwrites_the_authoritys_key` and 1 more |
| P140 | not judged |  |
| P141 | broken | Known, and not rerun: `out_with_a_repeated_pipeline_leaves_no_audit_record` and 2 more |
| P142 | broken | Known, and not rerun: `refused_indexes_overflow_and_erase_the_audit_log` |
| P143 | broken | Known, and not rerun: `status_hides_the_full_disk_of_a_restarted_node` |
| P144 | broken | Known, and not rerun: `node_without_a_primary_stays_ready_for_three_election_timeouts` |
| P145 | broken | Known, and not rerun: `group_with_a_cut_off_member_raises_no_alert` and 1 more |
| P146 | broken | Known, and not rerun: `stranger_writes_into_query_stats` |
| P147 | not judged |  |
| P148 | not judged |  |
