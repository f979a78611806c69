# The promises at 59a52e3

*2027-01-08 · testing · record*

An independent check listed [what Waybill promises](../../drills/promises/PROMISES.md), and judged 59a52e3 by that list with [the `promises` drill](../../drills/promises/README.md).
These are its verdicts, the exceptions that it found in the documents, and its runs. [Later runs](checks-of-the-last-round.md) have their own page.

## Verdicts

"Not checked" means not by that drill. "Held" means that none of its runs, which are named by seed, broke the promise,
leaving aside 9237: that put back a disk together with its mark, and the writes that it lost fail most checks.

**A promise with a script in the last column was broken, even where random load did not show it.** That column gives examples;
[the list](../../tests/bugs/list.txt) has every script, and says which have since been fixed. Promises with neither a check nor a script are left out.

| # | Check | Verdict | Scripts in `tests/bugs` that broke it |
|---|---|---|---|
| P1 | `*/lost`, under every fault | **Broken**: 9237 (X4); else held | `rename_during_drain_loses_collection`, `old_machine_returns_after_its_name_was_taken`, `disk_from_before_a_rebuild_takes_over` |
| P2 | the same, after `empty-disk` and `nasty-*`, and again without the primaries | Held |  |
| P3 | `reboot-all`, in part: no unsynced write is dropped | Held, in part |  |
| P4 | `append/G1a`, `G1b`, `lost`; `status/aborted-visible` | Held | `coll_stats_counts_a_write_that_rolls_back` |
| P5 | workers mix them; `--weak` | Held |  |
| P7 | not checked |  | `passing_read_error_at_start_erases_the_store`, `second_vouching_reuses_terms` |
| P8 | not checked |  | `slow_clock_expires_fresh_documents` |
| P9 | `append/half-applied`, `status/half-applied`, `bank/final` | **Broken**: 9237; else held | `parallel_statements_through_two_routers_half_commit`, `aborted_transaction_leaves_its_index` |
| P10 | `bank/total-*`, `append/G-single`, `pages`, `order` | **Broken**: 9237; else held | `shard_key_change_moves_snapshot_unchecked`, `snapshot_of_a_missing_collection_sees_half` |
| P11 | `bank/total-find`, `total-index`, `escrow`, `pages` | Held | `cursor_resumes_on_half_built_index`, `snapshot_changes_when_a_view_takes_the_name` |
| P12 | `append/G0`, `G1c`, `G-single`, `G-nonadjacent`, `internal`; `advance` | Held | `lost_update_after_limited_cursor`, `find_one_changes_inside_transaction`, `shared_guard_is_false_at_the_moved_snapshot` |
| P13 | `escrow` | Held | `shared_increment_turns_current_date_back` |
| P14 | `skew` | Held | `write_skew_when_a_collection_is_replaced` |
| P15 | `lookup`, `many` | Held |  |
| P16 | `many` | Held | `move_stops_update_many_half_way` |
| P17 | not checked |  | `transient_error_then_half_commits` |
| P18 | not checked |  | `rename_misjudges_its_own_outcome`, `out_discards_new_unique_index` |
| P19 | `session/read-your-writes`, `order` | **Broken**: 9237; else held |  |
| P20 | `session/monotonic-reads`, `causal-order`, `append/session-order`, `order` | **Broken**: 9237; else held | `racing_upserts_then_a_move_go_backwards` |
| P21 | `register`, `lookup`, `pages`, `indexed`, `order` | **Broken**: 9237; else held |  |
| P22 | `append/session-order`, `order` | Held |  |
| P23 | `escrow`, `order` | Held | `snapshot_begun_in_config_reads_at_time_zero` |
| P24 | every check, with `--faketime` | Held, but for X9, which 9207 saw 1,899 times | `transaction_sees_later_write_without_earlier`, `slow_clock_expires_fresh_documents` |
| P25 | `status/unsettled` | Held |  |
| P26 | `status/changed`, `rerun` | **Broken**: 9206 (X1), 9237 | `status_turns_from_aborted_to_committed`, `restore_calls_committed_transactions_aborted` |
| P27 | `status/contradicts-*`, `rerun` | **Broken**: 9206 | `status_turns_from_aborted_to_committed`, `status_says_aborted_to_another_user` |
| P28 | `status`, `rerun` | **Broken** with a token: 9206. Held without | `status_turns_from_aborted_to_committed` |
| P29 | `rerun` | **Broken**, with no fault: 9201, 9206 | `one_transaction_id_commits_twice` |
| P30 | `status` with `swap-group`, for the length of a run | Held |  |
| P31 | `*/transient-committed`, `rerun` | Held for drivers. An aborted ID can commit: 9201 | `transient_error_then_half_commits` |
| P32 | `status`, under `kill-router*`, `cut-router`, `storm` | Held |  |
| P33 | `inc`, `lookup`, `queue`; not drops, nor delays over a few seconds | Held | `expired_retry_applies_twice`, `status_then_a_move_fails_an_applied_retry` |
| P34 | `unique` | Held | `refused_insert_takes_effect_later` |
| P35 | `bank/total-index`, `pages`, `indexed` | Held | `wrong_answers_indexes`, `hint_by_pattern_narrows_with_another_index` |
| P36 | `unique` | Held |  |
| P37 | every check, with `build`; `indexed` | Held | `cursor_resumes_on_half_built_index` |
| P39 | not checked |  | `wrong_answers_*`, `split_list_misses_undefined_shard_keys` |
| P40 | not checked |  | `wrong_answers_dates` |
| P41 | not checked |  | `wrong_answers_validators_and_views`, `coll_mod_left_half_done` |
| P42 | not checked |  | `cursor_dies_after_256_moves` |
| P43 | `availability/slow-failover`, also under `cut-from-routers` | Held: 1.7 s at worst | `costly_validators_prolong_every_election`, `prepared_transactions_depose_every_successor` |
| P44 | `availability/untouched-stalled` (3 s), by plain writes and reruns | Held | `catalog_election_stalls_healthy_groups`, `stuck_increment_blocks_other_documents`, `writes_need_an_unrelated_group` |
| P46 | `availability/hot-documents-blocked` (15 s), with tens of them | Held, at that size | `prepared_transactions_depose_every_successor` |
| P47 | `cut-90s`, also with 1 MiB of log; throughput is not judged | Held | `lagging_member_has_no_room_to_resync` |
| P48 | every single fault | Held | `one_full_disk_fills_the_other_two` |
| P49 | `cut-router`, `pause-router`, in part | Held, in part |  |
| P50 | not checked |  | `primary_with_a_stuck_store_keeps_the_lead` |
| P51 | not checked |  | `one_deep_update_destroys_a_group`, `relayed_request_stops_two_primaries` |
| P53 | every check, under `kill-*`, `pause-*`, `cut-*`, `storm` | Held | `import_repeats_drop_and_loses_documents`, `cursor_resumes_on_half_built_index` |
| P54 | `empty-disk`, `old-disk*`, `nasty-*` | **Broken** if the mark is as old: 9237; else held | `old_disk_restored_with_its_mark` |
| P55 | `flip-bytes` | Held | `another_groups_store_is_trusted`, `flipped_bit_in_manifest_hangs_a_node`, `resync_copies_the_same_rot_for_ever` |
| P56 | `recovery/*`, `server/*`, `unprompted_exits` | Held |  |
| P57 | not checked |  | `store_never_resumes_after_a_quota` |
| P59 | every check, with `move`, `swap-group*`, `--ranged` | Held | `racing_upserts_then_a_move_go_backwards` |
| P60 | `swap-group-kills` (5 minutes); `--shard-late` | **Broken** beside `shardCollection`: 9227 | `sharding_and_draining_never_end`, `renames_starve_listings_and_drains` |
| P61 | `replace-*` | Held | `reboot_during_replace_stops_the_group` |
| P62 | the errors in a run's record, read by hand | **Broken** by a restart: 9218. Held for moves | `new_client_gets_errors_from_a_restart` |
| P63 | `backup`, judged as a read by `bank`, `escrow`, `pages` and others | Held |  |
| P64 | `backup/failed`; not drops, renames or the other tools | Held, for backups | `export_and_import_change_data_silently` |
| P65 | not checked |  | `one_validator_stops_all_backups`, `one_view_makes_backup_unrestorable` |
| P66 | not checked |  | `resumed_restore_skips_missing_collections` |
| P67 | not checked |  | `import_repeats_drop_and_loses_documents`, `export_and_import_change_data_silently` |
| P69 | not checked |  | `stranger_pins_router_memory` |
| P70 | not checked |  | `tenant_kills_any_users_sessions`, `reader_cuts_a_router_off_from_a_group` |
| P72 | not checked | Only those that used a right which it took away: ending the rest was [a bug](../bugs/security/bug-tenant_kills_any_users_sessions.md) | `cursor_outlives_its_users_roles` |
| P73 | not checked |  | `db_admin_is_shown_documents` |
| P75 | not checked |  | `failed_multi_updates_fill_a_router`, `open_transactions_fill_a_primary`, `pipelined_commands_freeze_a_router` |
| P76 | every check, with `--set` | Held at the lowest: 9219 |  |
| P77 | `queue/conflict`; each kind of request must still succeed late in a run | Held | `sorted_find_and_modify_never_ends`, `sharing_transactions_never_commit`, `large_replies_starve_other_requests` |

## Where the documents promise less than the brief

A weaker promise is not a fix. Each line is a place where the promise above still binds.

| # | Against | The documents say |
|---|---|---|
| X1 | P26, P27, P29, P31 | G4: through another router "a second run can still commit, and turn `aborted` into `committed`", in four listed cases |
| X2 | P27 | G4: a transaction that only read is `aborted`, although its commit succeeds |
| X3 | P26, P30 | backups: a restored cluster calls every earlier transaction `aborted`. security: so does turning `auth` on or off, or asking as another user |
| X4 | P1, P54 | G: a machine restored with its memory, if it has no VM generation ID, is "outside the model"; an old disk is trusted if its mark is as old |
| X5 | P1, P54 | G: two lost disks in one group are "outside the model", and a group "cannot always tell". Replacing a well member counts as one |
| X6 | P1, P7 | G, operating: vouching, and `--new-group` on an emptied member, can lose acknowledged writes. A member that alone holds lost writes is to be restarted on an empty disk |
| X7 | P43, P48 | G: after a reboot a member needs *both* peers, so two well members may not serve. repair: nor do they while one is a replacement |
| X8 | P44 | G5: requests in other groups can wait for an election: at the end of a move, behind a prepared transaction or its counter, for three index shards, and for the catalog |
| X9 | P20, P21 | G3: a transaction's snapshot, and a snapshot session's later reads, can miss another driver's acknowledged write. A read may show the later of two drivers' writes without the earlier |
| X10 | P2 | README, G1: "every group it *wrote to*", where the brief says "touched" |
| X11 | P16 | compatibility: a document that another client moves during an `updateMany` or `deleteMany` "can be missed". G2 says that it cannot |
| X12 | P9 | G2: a collection or index that a transaction made stays when it aborts |
| X13 | P36 | G2, indexes: `_id` is unique only within a group unless it is the shard key, and racing upserts can each insert |
| X14 | P33 | G4: a retry is refused once its receipt is over an hour old |
| X15 | P52 | README, scale: at the full peak a move's p99 is far from its target, and some runs fell behind |
| X16 | P20 | G3: "a cursor keeps the time of its first batch", so its later batches can be older than what its session has since read |
| X17 | P69, P75 | security: denial of service, guessing passwords, and telling users' names by timing are "not covered" |

X1 and X11 have since gone from the documents, and X3, X4, X5, X6, X8, X9 and X12 are narrower. The fixes [added some exceptions of their own](exceptions-added.md).

## Runs

Every run that was made, each once, with `cache_mib=128`, on a 32-core machine at a load of 20 to 65: 42 runs, 489 faults and 39.1 million acknowledged operations.
The checker grew meanwhile. 9101 to 9203 lack cut-from-routers and the probes in transactions, and runs before 9218 the search for panics.
No process died unprompted. The longest a group took no write was 0.24 s after a single kill, 0.93 s after a pause and 1.42 s after a cut.
For an untouched group it was 0.40 s, but for 9229, where the drivers may have been waiting to give up on the paused router.

NEW is pages, indexed, order, advance, unique, many and queue. "Clocks" is `--faketime`, with jumps of up to 40 days or the time given. "Storms" is storm and storm-cuts. LOW is
`history_s=5 cache_mib=1 log_retention_mib=1 election_timeout_ms=300 transaction_lifetime_s=2 global_indexes_from_groups=2`. Routers are two unless given.

| Seed | Groups; workloads and flags | Kinds of fault | Faults | Acknowledged | Result |
|---|---|---|--:|--:|---|
| 9101 | 3; all, escrow, skew, lookup, move; clocks | all, storm, rolling-restart | 25 | 1,947,645 | holds |
| 9102 | 3; the same, true clocks, `--weak` | storm, both swaps, each replace-\*, rolling-restart, kill-primary, pause-primary, cut-peers | 10 | 1,603,822 | holds |
| 9103 | 3; all; `log_retention_mib=1` | cut-90s | 1 | 534,571 | holds |
| 9201 | 4; pages, indexed, order, unique, many, rerun; 30 s | none | 0 | 208,295 | **fails** in rerun alone: 1,332 IDs committed twice, and 696 after an abort |
| 9202 | 5, 3 routers; pages, indexed, order, unique, many, move; clocks 5 s | all, storm | 24 | 695,301 | holds |
| 9203 | 4; the same, `--ranged`; clocks | as 9102, and pause-router | 11 | 580,620 | holds |
| 9204 | 4; pages, indexed, queue, many, bank, build | cut-from-routers, storm-cuts, pause-router | 3 | 78,294 | inconclusive: 48 builds of the 50 wanted; no violation |
| 9205 | 5, 3 routers; NEW but advance, bank, inc, move, build; clocks 5 s; 300 s | storms, cut-from-routers, pause-router, kill-router-and-primary | 19 | 941,257 | holds |
| 9206 | 4, 3 routers; rerun, move; 200 s | storms, pause-primary, cut-from-routers, kill-primary, swap-group-kills, pause-router | 11 | 154,322 | **fails**: 4,200 twice, 3,561 after an abort; by token, `aborted` 2 times before a commit and 2 after one |
| 9207 | 4, 4 routers; order; clocks; 240 s | kill and pause of primary and router, cut-peers, storms | 21 | 210,461 | holds; 1,896 snapshots missed another driver's write, and 3 showed two in the other order |
| 9208 | 3; all, escrow, skew, lookup, move, build, `--ranged`; clocks 5 s; 330 s | storms, swap-group-kills, cut-from-routers, nasty-old, nasty-empty-no-mark, reboot-all | 12 | 1,464,791 | holds |
| 9209 | 9, 3 routers; indexed, pages, lookup, queue, many, build, `--weak`; clocks 5 s; 330 s | storms, both swaps, kill-group, cut-peers, pause-primary | 18 | 889,507 | holds |
| 9210 | 3; NEW but advance, `--sabotage` | kill-primary, pause-primary | 2 | 58,830 | fails, as it must: 10 kinds of violation, in pages, indexed and order |
| 9211 | 3; advance, without its workers that read only by `_id`; 40 s | none | 0 | 15,809 | holds |
| 9212 | the same; 90 s | none | 0 | 26,878 | holds |
| 9214 | the same | none | 0 | 30,173 | holds |
| 9215 | 3; all, NEW, move, `--logins` | all, storms, swap-group, rolling-restart, replace-dead | 29 | 2,505,584 | holds |
| 9216 | as 9219, with `history_s=2` | | 0 | 0 | did not start: the server refused that setting |
| 9217 | 4; append, inc, status, session, lookup, NEW, move, build; `test_expiry_speedup=100`; clocks; 300 s | storms, pause-router, kill-group, swap-group-kills, old-disk | 8 | 1,820,179 | holds |
| 9218 | 4; all, escrow, lookup, NEW, move; 200 s | rolling-restart, swap-group, replace-live | 7 | 2,083,443 | holds, but **two errors reached drivers** that knew both routers |
| 9219 | 4, 3 routers; append, inc, status, session, escrow, NEW, move, build; LOW; 300 s | storms, pause-primary, pause-router, empty-disk, swap-group-kills | 17 | 1,531,162 | holds |
| 9220 | 4; bank, escrow, unique, pages, indexed, order, advance, move, build, backup; 300 s | storms, swap-group-kills, kill-all, kill-group, pause-router, replace-dead, nasty-empty | 16 | 908,773 | holds |
| 9221 | 3; the same but build, `--ranged`; clocks; 200 s | storm, kill-primary, pause-primary, cut-peers, pause-router | 19 | 671,601 | holds |
| 9222 | 3; advance; 100 s | none | 0 | 34,531 | holds |
| 9223 | the same | none | 0 | 34,195 | holds |
| 9224 | 4; all, escrow, lookup, NEW, move, build; 170 s | kill-primary, pause-primary, four cuts, empty-disk, swap-group | 18 | 1,888,376 | holds |
| 9225 | 3; all, escrow, skew, lookup, NEW, `--shard-late`; 30 s | none | 0 | 427,922 | holds |
| 9226 | the same | storm | 2 | 504,531 | holds |
| 9227 | 4; the same | storm-cuts | 2 | 389,374 | inconclusive: **one `shardCollection` had not returned after 47 s** |
| 9228 | 3; the same; clocks 5 s | storm | 2 | 550,860 | holds |
| 9229 | 3; the same, true clocks | pause-router | 4 | 356,884 | holds; gaps of up to 2.9 s, of the 3 allowed |
| 9230 | 5; the same | none | 0 | 445,729 | holds |
| 9231 | 4, 3 routers; every one but rerun; clocks 5 s | every one but nasty-old-mark | 33 | 4,176,541 | holds |
| 9232 | 5; all, NEW, move, build, `--weak --ranged`; 700 s | all, storm-cuts | 58 | 3,922,307 | holds |
| 9233 | 6, 4 routers; advance, order, pages, indexed, availability; clocks; 700 s | storms, pause-router, pause-primary, kill-primary, cut-router, cut-from-routers, kill-group | 60 | 1,536,175 | holds |
| 9234 | 3; all, escrow, lookup, NEW, move, build, backup, `--shard-late --min-ops 20`; 120 s | swap-group-kills, storm | 4 | 1,772,908 | holds |
| 9235 | 4; the same | swap-group, storm-cuts | 3 | 1,466,064 | holds |
| 9236 | 16; indexed, advance, many, queue, lookup, availability; 150 s | storms, kill-primary, pause-primary, cut-peers, kill-group | 12 | 329,027 | holds |
| 9237 | 3; all, order, pages; `--recovery-limit 40s` | nasty-old-mark | 1 | 132,739 | **fails**: writes lost, transactions half applied, statuses changed; 24 kinds of violation |
| 9238 | 3; every one but rerun; clocks; 200 s | storms, pause-router, kill-router-and-primary, cut-from-routers, old-disk-no-mark | 15 | 1,693,067 | holds |
| 9239 | 4, 3 routers; rerun, `--ranged`; clocks 5 s; 200 s | storms, swap-group, kill-all, pause-primary | 9 | 162,032 | **fails**: 3,976 IDs committed after an abort |
| 9240 | 4; advance, queue, many, unique, move, build, availability; 200 s | storms, pause-primary, cut-peers | 13 | 341,370 | holds |

Every failure but 9210's is the server's, and has a script in `tests/bugs`:

| Runs | Script |
|---|---|
| 9201, 9206, 9239 | `one_transaction_id_commits_twice.py` and `status_turns_from_aborted_to_committed.py` |
| 9237 | `old_disk_restored_with_its_mark.py` |
| 9227 | `sharding_and_draining_never_end.py` |
| 9218 | `new_client_gets_errors_from_a_restart.py`. It stages a driver that is new; those in the run had probably just had a connection broken |
