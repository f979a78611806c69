# An independent check of upgrades, backups, archives and migration

*2027-01-09 · backups · record*

An independent check spent an hour on the operator's tools, with unchanged programs of commit 2db754cf and of release 0.3.0. Its labels are model-labelled.
Each find showed at least twice, and its control passed.

| Script | Kind | In 0.3.0 |
|---|---|---|
| `one_document_under_a_new_text_index_stops_every_backup` | Lost data: backups and archived times are refused | No |
| `index_made_unique_beside_its_twin_stops_every_backup` | The same | No |
| `sharding_beside_a_conversion_leaves_a_unique_index_with_duplicates` | Wrong answer, and backups are refused. It is a race | No |
| `stream_shows_an_insert_before_its_collection_until_finalize` | Wrong order of events | No |
| `undone_upgrade_leaves_a_rule_that_stops_writes_and_backups` | Other. It varies a fixed bug | No |
| `shard_keys_index_takes_the_clustered_name_and_stops_every_backup` | Other. It takes an unlikely name | Yes |

Four share a pattern: the cluster reaches a state that a restore's own check refuses. The archiver never runs that check, so it goes on claiming times.
No option of `restore` leaves out one index, so only the other collections can be had, with `--collection`.

## What held

- **The upgrade drill**, with two groups and 300 writes a second, and all 15 fixed scripts that are marked `upgrade`.
- **Mixed members.** About 210 random steps under transactions, each by either build: restarts, replacements, growing, shrinking, wiped disks, and added or removed groups. No write was lost, and no error reached the client.
- **Mixed answers.** Forty test files ran with new routers on old nodes, and with old routers on new nodes. Of 159 failures outside the differential tests, 148 also fail on 0.3.0.
  The rest were the stream's order above, the first lead below, conversions that wait for `finalize`, and a full disk.
- **Shapes.** Both builds accepted the same 11,966 of 30,000 awkward lines and polygons. Each validated and deleted the other's index entries.
- **Restores to a time.** 180 restores after random changes matched the cluster as it had been, with an export and import after about two in five. One history went through an upgrade, its undoing and `finalize`.
  Under concurrent changes, with and without kills, 900 checks at events' times passed, and 75 backups equalled the archive at their time.
- **Definitions.** About 900 collections with odd options, indexes and zones were restored, over half from 0.3.0's backups. About 1,300 races of two changes to one collection showed only the find above, where both were acknowledged.
- **S3.** Eight restores with `--part` from an encrypted archive in SeaweedFS, which was paused while the archiver was also killed. In a directory, 45 flipped objects gave a refusal or a right restore.
- **Logins.** The roles `backup` and `restore` sufficed for archives, `--part`, `--drop`, views, zones, users and a `2d` index with bounds.
- **Runbooks.** 33 vouchings for an old disk of the catalog or of a data group, after random changes. 14 losses of a group, each repaired by `--lost-group` with nothing missing.
- **Migration.** Seven random ones from and to a sharded MongoDB 8.3 were cut over with equal documents.

## Failed or inconclusive runs

- The shared disk filled for a moment during the mixed tests, and some failed for that. Their differential failures were not compared with 0.3.0.
- The first two vouching runs left the group down. They vouched before the empty members had asked for an operator, against the runbook's order. Such a vouching is accepted, and elects nobody. A second one did, in 4 of 4 tries.
- `import` twice brought back a hashed key's dropped index, which is known.
- One empty time series that a vouched catalog had forgotten stayed gone. It was not traced.
- Three repairs exited 1, and named a collection as replaced since the backup. Those histories had renames with `dropTarget`, and nothing was missing.
- An eighth migration stopped at a `2d` index that is unique or expires documents, which Waybill lacks. Two runs failed by the check's own mistakes: a port in use, and a type error.

## Leads

- Before `finalize`, a `$geoNear` with a `key` in a snapshot fails with 246 once another geospatial index is dropped. 0.3.0 answers.
- `import` refuses a measurement with no date, which 0.3.0 stored and `export` wrote. `restore` takes it.
- `restore` makes the database `shop` beside a live `Shop`, which no client could.
- A document of 0.3.0 could have too many words for a version-2 text index, and so pass `--check` and then fail to load. None that was tried did.
- Not tried: partitions, TLS, damage inside S3, vouching for the catalog and a group together, and the runbooks for full or slow disks.
