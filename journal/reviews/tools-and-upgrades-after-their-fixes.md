# An independent check of backups, archives, import, migration and upgrades

*2027-01-09 · backups · record*

An independent check spent an hour on the operator's tools, with unchanged programs of commit 90bf1eda and of release 0.3.0.
It found 18 bugs. Each has a script that showed it at least twice, and a control that always passed. The kinds are model-labelled.

| Script | Kind | Showed |
|---|---|---|
| `stopped_migrations_late_delete_erases_documents_after_the_cut_over` | Lost data | 3 of 3, and 4 of 4 with a paused router |
| `archiver_with_a_slow_store_never_looks_again_for_its_base` | Lost data | 3 of 3 |
| `last_releases_backup_is_refused_for_a_megabyte_of_collated_text` | Lost data (a backup is refused) | 2 of 2 |
| `import_drop_replaces_a_name_that_a_restore_has_closed` | Lost data | 3 of 3 |
| `late_overwrite_of_a_failed_import_empties_a_time_series_in_mongodb` | Lost data | 3 of 3 |
| `migration_with_drop_takes_a_collection_out_of_its_zones` | Security | 3 of 3 |
| `restore_discards_zones_that_were_set_while_it_loaded` | Security | 3 of 3 |
| `late_command_of_a_restore_makes_later_commits_unknown` | False status | 5 of 5 |
| `list_times_offers_times_after_a_lost_segment` | False status | 2 of 2 |
| `import_drop_shows_every_view_empty_meanwhile` | Wrong answer | 3 of 3, and 3 of 3 with no relay |
| `lost_reply_doubles_a_time_series_in_a_lone_mongodb` | Wrong answer | 2 of 2 |
| `undone_upgrade_leaves_a_polygon_that_stops_queries_and_backups` | Other | 3 of 3 |
| `migration_ends_when_mongodb_is_running_an_out` | Other | 3 of 3 |
| `paused_part_unfinishes_a_finished_restore` | Other | 3 of 3 |
| `import_drop_never_replaces_mongodbs_time_series_with_a_renamed_index` | Other | 2 of 2 |
| `migration_refuses_a_time_series_with_a_renamed_index` | Other | 2 of 2 |
| `migration_to_mongodb_never_ends_beside_a_prepared_unique_index` | Other | 2 of 2 |
| `import_refuses_the_twins_of_its_own_export` | Other; the promise is arguable | 2 of 2 |

Four share a pattern: a tool that has been given up on still has an effect later.

## What held

- Six runs of a rolling upgrade from 0.3.0, its undoing and `finalize`, with about 128,000 acknowledged transactions. Processes were killed and paused,
  and disks were wiped (two of five at once), damaged and replaced. Balances, ledgers and counters agreed, live and in sampled restores. One run used the Debian package's program.
- About 40 kinds of collection went through backups and archives unchanged, from this build and from 0.3.0, and with only the roles `backup` and `restore`.
- 265 restores to a time (142 before `finalize`) after random changes of definitions, and 336 checks at events' times under concurrent ones.
- 453 removed, flipped or shortened objects, and every truncation of seven kinds of dump. Only the loss of the newest segment passed unnoticed.
- Eight restores with `--part`, six of them with kills. 68 imports and restores while the tool, routers and primaries were killed, and routers paused.
- 210 restore checks from a faulty mock of S3, with rival archivers, pruning, a key and removed groups. Events of 16 MB in SeaweedFS, which was paused.
- Undoing an upgrade after a live setting, a group's loss and a vouching. 14 random migrations between Waybill clusters, with kills.

## Failed or inconclusive runs

- The first script for the late `delete` said OK: a router drops a command if the hang-up arrives with it.
- The first for the late mark showed in 1 run of 6, since running routers may go on giving the old answer. It now restarts them.
- The damage test's first run had a mistake of its own. The S3 test's writer failed as its cluster was stopped.
- Sharded imports behind a login were refused: the test granted `enableSharding` on `admin`, and not on their databases. They were not tried again.
- In 2 of 919 comparisons, a backup lacked a collection whose `drop` event was up to 6 ms after its time, and the archive had it. No harm was shown.
- Random migrations with MongoDB stopped, with exit 1, at unsupported text indexes, at twins and at duplicate keys. Not every one was traced.
- 0.3.0 refuses this build's exports of time series. Its own restore once added an index to a sharded time series.

## Leads

- Twins cannot be migrated to a sharded MongoDB. Import and migration bring back a hashed key's dropped index.
- An import refuses old duplicates if `prepareUnique` is on the shard key's index.
- A damaged base refuses a restore that an earlier base and whole segments could give.
- From the code: a passing error just after `GAP` makes the archiver forget it; a resync on a link under 2 MiB/s may drown in its own resends;
  a restore from an archive that is resumed without its `--part` starts afresh.
- No network partition was staged, and the package was not run under systemd.
