# A second check of the core, and of every promise

*2027-01-09 · transactions · record*

An independent check spent an hour on the core, with a checkout of 90bf1eda and the round's starting build. Everything ran as real processes, on a shared
machine at a load of 30 to 80. It found seven new bugs. None loses a commit, and no recorded load broke a promise. Its kinds and verdicts are model-labelled.

## Finds

Each repeated, and its control passed.

| No. | Script | Kind | What happens |
|---|---|---|---|
| 1 | `retried_write_to_config_applies_twice` | false status | An acknowledged retryable write to the balancer's settings is `aborted`, and a late copy runs again |
| 2 | `router_started_beside_a_full_catalog_commits_nothing` | other | It cannot register, so it refuses commits to groups that have room. Release 0.3.0 passes |
| 3 | `status_does_not_use_a_full_catalogs_reserve` | other | With 200 MiB of the reserve left, a status gets 14031 in place of `aborted` |
| 4 | `collection_made_in_a_transaction_waits_for_the_catalog` | hang | Its group's copy of the route stays provisional, so inserts by it wait for the catalog's election |
| 5 | `merge_on_a_unique_key_waits_for_the_catalog` | hang | Likewise, since the copy says that the index is being built |
| 6 | `upsert_into_a_capped_collection_misses_every_match` | wrong answer | Its search has no one time. MongoDB promises none, so this is arguable |
| 7 | `late_copy_of_an_insert_evicts_from_a_capped_collection` | wrong answer | It evicts what the next insert would have. Release 0.3.0 passes |

The known `update_many_with_upsert_never_ends_under_a_collation` also showed, once, in a capped collection with no collation.

## Runs

| What | Result |
|---|---|
| The promises drill, seeds 9101, 9103, 9110, 9111 and 9113 to 9116: kills, pauses, cuts, old, damaged and full disks, wrong clocks, lost groups, logins, 16 groups | Held, over 1.4 million operations |
| Seeds 9102, 9107 and 9112 | Inconclusive: too few backups or definitions. No violation. Seed 9115 ran those workloads and passed, with the floor lowered from 50 to 4. Seeds 9112, 9113 and 9116 had floors of 10, 5 and 10 |
| Seed 9109, with groups of five | Inconclusive: 16 comparisons of archives. No violation |
| Seed 9105, with lost groups | Inconclusive: a probe's lost commit was repeated for two minutes, as the drill's README describes. No violation |
| The earlier recorded check of newer features: with changes of size under faults (9104), and at 17 groups (9106) | Held |
| The same with clocks up to 4,000 s out (9108) | It said broken, for one process that exited. Its log shows a removed fifth member that the harness had started again, so the harness was at fault. Nothing else was broken |
| Power cuts: ext4, ext4 with a buffered log, and xfs | 20 rounds, and 42,987 writes, all kept |
| `prepared_failover` and `coordinator_loss` | Passed. A first run of each was cut off by this check's own limit of 100 s |
| One client with a model, which keeps snapshots, cursors, transactions, statuses and retries across changes to collections | About 170,000 commands, with and without faults: none judged wrong. It does not judge duplicate keys in transactions, which the last run met. Nine episodes were given up when routers were killed |
| Racing builds, conversions, shardings and moves beside writers | 315 episodes, most under faults: none wrong |
| Snapshots that advance after many kinds of read | 8,350 cases: none wrong. Its reads with `min` were malformed, and judged nothing |
| Global indexes against local ones, with odd values | 5,400 queries agreed |
| Growing and shrinking, with a kill, cut, reboot or wiped disk at a chosen step | 41 in a data group and 65 in the catalog: nothing lost, and writes within 3 s |
| Expiry with one wrong machine | 13 rounds, and 12,101 dates: none early |
| Racing upserts, in 24 forms of filter | Only known causes. The first run hung on the known `updateMany` |
| Options of TTL indexes against MongoDB 8.3 | Waybill refuses more, and otherwise deleted the same. A second comparison was lost: MongoDB crashed on a `collMod` that gave a wildcard index a lifetime |

## Leads

- A read of `system.buckets.NAME` waits for the catalog's election. It was seen in each of six tries, and has no script.
- A router's last reports, as it deregisters, do not use a full catalog's reserve, so it may count as killed. Only read.
- A time series takes a TTL index on any field, and deletes by it. That was not compared with MongoDB.
- A sorted upsert in a capped collection may take a document that is no longer first. Only read.
- Upserts by a part of a shard key that is a subdocument race too. Check them with the fix of `upserts_by_the_shard_keys_subdocument_race`.
- Real power cuts during moves, or while a group changes size, were not tried.

## Every promise

51 held, 31 are broken, and 66 were not judged. "Held" speaks only of these runs. 21 scripts of known bugs were run again, and each still showed.
A promise that another known bug breaks may still say held or not judged here.

| Promise | Verdict | Evidence |
|---|---|---|
| P1 | held | the promises drill; three runs of power cuts |
| P2 | held | the promises drill |
| P3 | broken | known, run again: move_changes_which_collated_twin_is_read. Held in the records |
| P4 | broken | new: find 3. Known, run again: replayed_transaction_makes_a_later_commit_aborted. Held in the records |
| P5 | broken | new: finds 4 and 5. Held in the records |
| P6 | held | prepared_failover: 3,001 settled in 0.8 s, under a light load |
| P7 | not judged | a cut of 90 s held, but at a small fraction of that rate |
| P8 | held | coordinator_loss: 10,000 settled in 1.0 s, under a light load |
| P9 | not judged | needs a fleet |
| P10 | held | the promises drill; three runs of power cuts |
| P11 | held | the promises drill |
| P12 | held | single requests, with no fault |
| P13 | broken | new: find 6, which is arguable. Held in the records |
| P14 | broken | known, run again: transaction_commits_duplicates_despite_its_own_unique_index. Held in the records |
| P15 | broken | known, run again: increment_with_the_simple_collation_never_shares. Results were right in the records |
| P16 | held | single requests, with no fault |
| P17 | held | the promises drill |
| P18 | held | the promises drill |
| P19 | held | the promises drill |
| P20 | broken | known, run again: racing upserts of strings under a collation, and of parts of a subdocument. The other forms of filter held |
| P21 | held | the promises drill |
| P22 | held | the names, births and creates workloads, and racing changes, under cuts |
| P23 | broken | known, run again: expiry_aborts_the_transaction_that_makes_its_collection. Held in the records |
| P24 | held | the recorded check of newer features |
| P25 | broken | known, run again: router_calls_an_uncapped_collection_capped_for_good. Held in the records |
| P26 | held | only the unsigned time was tried |
| P27 | broken | new: find 1. Held in the records |
| P28 | broken | new: find 1. Held in the records |
| P29 | held | the promises drill |
| P30 | broken | known, run again: retryable_write_takes_a_number_without_its_seats. The rerun workload held |
| P31 | held | the promises drill |
| P32 | broken | new: finds 1 and 7. Held in the records |
| P33 | held | the promises drill |
| P34 | held | the promises drill |
| P35 | held | the promises drill |
| P36 | held | the promises drill |
| P37 | not judged | no load or fault here was judged against it |
| P38 | not judged | no load or fault here was judged against it |
| P39 | not judged | no panic was seen, but none was provoked |
| P40 | broken | new: finds 4 and 5. Held in the records |
| P41 | held | only a dead router's open transactions, in coordinator_loss |
| P42 | held | coordinator_loss: 10,000 settled in 1.0 s, under a light load |
| P43 | held | the promises drill |
| P44 | held | the promises drill |
| P45 | not judged | no load or fault here was judged against it |
| P46 | broken | new: finds 2 and 3. Full data groups held |
| P47 | not judged | no load or fault here was judged against it |
| P48 | not judged | no load or fault here was judged against it |
| P49 | not judged | no load or fault here was judged against it |
| P50 | held | the promises drill |
| P51 | not judged | no load or fault here was judged against it |
| P52 | held | the promises drill |
| P53 | held | 106 changes of size with a fault timed to a step, and about 20 more under other loads |
| P54 | held | 106 changes of size with a fault timed to a step, and about 20 more under other loads |
| P55 | not judged | no load or fault here was judged against it |
| P56 | held | the survive workload |
| P57 | held | the survive workload |
| P58 | broken | known, run again: replayed_transaction_makes_a_later_commit_aborted. The survive workload held |
| P59 | broken | known, run again: new_shard_key_makes_two_of_one_collated_id, transaction_commits_duplicates_despite_its_own_unique_index |
| P60 | held | the promises drill |
| P61 | not judged | no load or fault here was judged against it |
| P62 | not judged | no load or fault here was judged against it |
| P63 | broken | known, run again: move_changes_which_collated_twin_is_read. Held in the records |
| P64 | held | the promises drill |
| P65 | held | small groups were drained under load and kills; the known slow drains were not run |
| P66 | not judged | no load or fault here was judged against it |
| P67 | not judged | no load or fault here was judged against it |
| P68 | broken | known, run again: moved_empty_collection_starts_outside_its_zones. The zones workload held |
| P69 | held | the zones workload |
| P70 | broken | known, run again: hinted_wildcard_index_loses_matches. Held in the records |
| P71 | held | the promises drill |
| P72 | not judged | no load or fault here was judged against it |
| P73 | held | the recorded check of newer features |
| P74 | not judged | answers at 16 and 17 groups were judged, but not how many groups were asked, or for how long |
| P75 | not judged | answers at 16 and 17 groups were judged, but not how many groups were asked, or for how long |
| P76 | held | one wrong machine, from 1973 to 2097, with a catalog of five; the expiry workload |
| P77 | held | the promises drill |
| P78 | broken | known, run again: upserts_of_one_collated_id_race, moves_copy_refuses_a_free_collated_id |
| P79 | broken | known, run again: filter_sees_the_hidden_field_of_a_score. Plain searches held in the records |
| P80 | broken | known, run again: filter_sees_the_hidden_field_of_a_score. Plain searches held in the records |
| P81 | held | the recorded check of newer features, for equalities |
| P82 | not judged | no load or fault here was judged against it |
| P83 | not judged | only Python's and Go's drivers were used |
| P84 | broken | known: an upserting updateMany never ends under a collation. It does not in a capped collection either |
| P85 | broken | known, run again: bulk_write_fails_whole_after_writing_a_part |
| P86 | not judged | no load or fault here was judged against it |
| P87 | not judged | views were read under faults, but never redefined |
| P88 | held | single requests, with no fault |
| P89 | held | the recorded check of newer features |
| P90 | held | only killSessions and endSessions, through another router |
| P91 | broken | known, run again: measurement_without_a_date_passes_with_validation_bypassed. Held in the records |
| P92 | broken | known, run again: unused_index_puts_a_capped_collection_out_of_order. Held in the records |
| P93 | broken | known, run again: tailable_cursor_opened_empty_skips_documents_silently. Held in the records |
| P94 | broken | known, run again: database_stream_misses_documents_renamed_into_it. Held in the records |
| P95 | held | the recorded check of newer features |
| P96 | held | the recorded check of newer features |
| P97 | not judged | no load or fault here was judged against it |
| P98 | held | the streams workload |
| P99 | not judged | no load or fault here was judged against it |
| P100 | broken | known, run again: update_lookup_gives_another_document. Images held in the records |
| P101 | not judged | no load or fault here was judged against it |
| P102 | held | the promises drill |
| P103 | held | the backup workload |
| P104 | held | the backup workload |
| P105 | not judged | no load or fault here was judged against it |
| P106 | held | the restore workload, into the same cluster and uninterrupted |
| P107 | not judged | no load or fault here was judged against it |
| P108 | not judged | no load or fault here was judged against it |
| P109 | not judged | no load or fault here was judged against it |
| P110 | not judged | no load or fault here was judged against it |
| P111 | not judged | 16 restores to a time agreed, but the drill wants 50 |
| P112 | not judged | no load or fault here was judged against it |
| P113 | not judged | 16 restores to a time agreed, but the drill wants 50 |
| P114 | not judged | no load or fault here was judged against it |
| P115 | not judged | no load or fault here was judged against it |
| P116 | not judged | no load or fault here was judged against it |
| P117 | not judged | no load or fault here was judged against it |
| P118 | not judged | no load or fault here was judged against it |
| P119 | not judged | no load or fault here was judged against it |
| P120 | not judged | no load or fault here was judged against it |
| P121 | not judged | no load or fault here was judged against it |
| P122 | not judged | no load or fault here was judged against it |
| P123 | not judged | no load or fault here was judged against it |
| P124 | not judged | no load or fault here was judged against it |
| P125 | held | two rolling restarts under load; the known cases were not run |
| P126 | not judged | no load or fault here was judged against it |
| P127 | not judged | no load or fault here was judged against it |
| P128 | broken | known, run again: capped_collection_refuses_a_document_of_16_mib |
| P129 | not judged | no load or fault here was judged against it |
| P130 | not judged | no load or fault here was judged against it |
| P131 | not judged | no load or fault here was judged against it |
| P132 | not judged | no load or fault here was judged against it |
| P133 | not judged | no load or fault here was judged against it |
| P134 | not judged | no load or fault here was judged against it |
| P135 | not judged | no load or fault here was judged against it |
| P136 | not judged | no load or fault here was judged against it |
| P137 | not judged | no load or fault here was judged against it |
| P138 | not judged | no load or fault here was judged against it |
| P139 | not judged | no load or fault here was judged against it |
| P140 | not judged | no load or fault here was judged against it |
| P141 | not judged | no load or fault here was judged against it |
| P142 | not judged | no load or fault here was judged against it |
| P143 | not judged | no load or fault here was judged against it |
| P144 | not judged | no load or fault here was judged against it |
| P145 | not judged | no load or fault here was judged against it |
| P146 | not judged | no load or fault here was judged against it |
| P147 | not judged | no load or fault here was judged against it |
| P148 | not judged | no load or fault here was judged against it |
