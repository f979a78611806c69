# An independent check of restores, migrations, drains and upgrades

*2027-01-09 · backups · record*

An independent check tried the operator's tools at commit 9fbb3a5f, on unchanged programs, beside release 0.3.0. Its labels are model-labelled.
Each find showed at least twice, and its control passed. Commits are named from reading the code, not by bisection.

| Script | Kind | Regression |
|---|---|---|
| `chosen_collections_restore_after_a_loss_lets_a_write_apply_twice` | Wrong answer | 3d86d8e4 |
| `restore_run_again_as_advised_erases_collections_in_place` | Lost data | The advice is from 8efdbf08 |
| `drain_of_small_hashed_collections_freezes_a_router` | Hang, with no fault | No |
| `restore_drop_erases_a_commit_and_calls_it_committed` | Status | Since 0.3.0 |
| `backup_after_a_copys_restore_vouches_for_a_lost_transaction` | Status | No |
| `resumed_restore_discards_a_zone_that_was_set_meanwhile` | Security | No |
| `restore_drop_shows_a_view_with_another_collation_empty` | Wrong answer | No |
| `migration_never_resumes_after_its_sources_restore_is_given_up` | Hang | No |
| `migration_to_mongodb_never_resumes_after_a_database_changes_case` | Hang | No |
| `restore_over_another_keys_zones_never_finishes_and_stops_backups` | Other | No |

Three share a cause: a closed name still takes `drop` and `updateZoneKeyRange`. It also acknowledges `createIndexes` and `collMod`, which the restore then discards.

## What held

- One rolling upgrade from 0.3.0 into the Debian package's program, its undoing, a second upgrade and `finalize`. A group was added and one removed, and primaries were killed and paused.
  All 10,402 acknowledged transfers were there, balances matched the ledger, and no error reached the application.
- Both builds' archivers took turns on one archive in SeaweedFS during that run. Seven restores to a time, with `--part` and a killed first machine, were whole and had nothing later.
- Of 92 removed, emptied, shortened or flipped objects, 76 were refused, and 16 left the count of documents as it was.
- Each build read the other's backups, before, during and after an upgrade. This build finished restores that 0.3.0 had begun.
- Fifteen kinds of change to a stopped migration's source, from and to MongoDB. Only the find above and `_id`s past the limit stopped one.
- Drains ended with 6,000 unsharded collections (19 s), 1,000 zoned ones, 3,000 views, 3,000 dropped names, 800 separate ranges (50 s), and a restore's closed names.
  So did those with a stopped balancer, once the ranges had been moved by hand.
- Vouching by the runbook: `given-up` printed the given-up writes, across a rename, a drop, `$out` and a transaction.
- An overfull capped collection kept its order through a killed restore.

## Failed or inconclusive runs

- Timing the tools on 2,000 collections was inconclusive at a load of about 40: a restore, an import and a migration each passed the limit of two minutes.
- An eighth restore to a time exited 1. Its message was not kept, but the first base had more documents than that time, so the time was before the archive began.
- Three runs met the check's own port in use, and three used `distinct` on `config`. They were repeated.

## Changed tests and marks, from ca25c8c2

- **Stricter:** the simulator's `losses` demands `OutcomeUnknown`, and `test_special_indexes.py` empties the collection before its import.
- **Weaker, and declared:** `test_the_order_of_a_series_fields_does_not_split_it` has gone, and the differential family `sensors` now writes only sorted fields.
  That follows the withdrawn fix, whose script is `open` again and in the known issues. The family should be put back with any new fix.
  The deleted test also checked that a repeated upsert by a sensor makes one measurement, which did not have to go.
- `large_insert_is_blamed_for_an_election` went from `fixed` to `open`. It was `timing` already, so no check is lost. No other existing mark changed.

## Leads

- By the code, `migrate` rewrites its whole state several times for each collection, which is quadratic.
- `import --shard-key` refuses a dump's twins even if the key is the dump's own (ef06489e).
- A restore of only views cannot finish if one is dropped after an interruption. `--rename` into `config` also fails late, as unfinished.
- With TLS on, `cluster restart --set auth=true` asks for no password, unlike `cluster up`, and exits 0 with no user. A bad `audit_dir` is saved, and leaves a router stopped.
- `given-up` prints a capped document's hidden position. Writing it back was accepted, and did not show.
- After a loss, `--collection 'shop.*' --drop` left a whole commit unknown. The manual names only other clusters' and old backups for that.
- A backup from between a loss and its repair still restores half a transaction as `committed`.
- The package's manual has dead links to `examples`, `tests`, `deploy` and `journal`.
- Not tried: a sharded MongoDB, tools behind logins, partitions, backups of formats 1 and 2, and changing the authority.
