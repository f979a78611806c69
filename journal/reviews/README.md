# Reviews

<!-- Generated by scripts/journal.py from each page's first lines. -->

Checks and hunts, and the tools that they used.

## Backups

| Page | Date | Status |
|---|---|---|
| [A check of the fixes to repairs, migrations, imports and collated lists](check-of-the-fixes-to-repairs-imports-and-samples.md) | 2027-01-09 | record |
| [A check of the fixes to statuses after a loss, restores, tools and vouching](check-of-the-fixes-to-statuses-and-tools.md) | 2027-01-09 | record |
| [An independent check of backups, archives, import, migration and upgrades](tools-and-upgrades-after-their-fixes.md) | 2027-01-09 | record |
| [An independent check of restores, migrations, drains and upgrades](check-of-interrupted-tools.md) | 2027-01-09 | record |
| [An independent check of the cut-over, import, export and time series in dumps](check-of-the-fixes-to-imports-and-migrations.md) | 2027-01-09 | record |
| [An independent check of the last fixes](check-of-the-second-fixes.md) | 2027-01-09 | record |
| [An independent check of upgrades, backups, archives and migration](check-of-the-tools-before-the-last-landing.md) | 2027-01-09 | record |
| [An independent check of the standby cluster](check-of-the-standby.md) | 2027-01-10 | record |
| [An independent check of the tools, rebuilt indexes and long pasts](tools-indexes-and-long-pasts.md) | 2027-01-10 | record |

## Catalog

| Page | Date | Status |
|---|---|---|
| [An independent check of the fixes to vouching, restores, migration and the launcher](check-of-the-fixes-to-forgotten-collections.md) | 2027-01-09 | record |
| [An independent check of feeds, packed ledgers, `cluster init` and the runbooks](review-feeds-packs-and-init.md) | 2027-01-10 | record |

## Indexes

| Page | Date | Status |
|---|---|---|
| [A check of conversions to unique, capped collections, `$merge` and `$out`](check-of-the-fixes-to-definitions.md) | 2027-01-09 | record |
| [An independent check of unique indexes that span groups, and of shared money](check-of-spanning-indexes.md) | 2027-01-10 | record |

## Limits

| Page | Date | Status |
|---|---|---|
| [A check of the last changes to refills, collated lists, views and tools](check-of-the-last-fixes-to-refills-and-sorts.md) | 2027-01-09 | record |

## Lost groups

| Page | Date | Status |
|---|---|---|
| [An independent check of two rounds, epochs and the outcomes that are unknown](check-of-two-rounds-and-epochs.md) | 2027-01-08 | record |
| [A check of reconciling after a vouching, and of rivals and donors](check-of-the-fixes-to-vouching.md) | 2027-01-09 | record |
| [An independent check of recent fixes to losses, restores, collations, zones and labels](check-of-the-fixes-to-losses.md) | 2027-01-09 | record |
| [Checking change streams and frameworks through outages and an upgrade](check-of-streams-and-frameworks.md) | 2027-01-09 | record |
| [Checking drivers, streams and routers that pose as a replica set](check-of-clients-and-streams-at-0-3-0.md) | 2027-01-09 | record |
| [Statuses and numbers after a lost group](check-of-the-fixes-to-statuses.md) | 2027-01-09 | record |
| [Moves, vouchings and restored machines, after their redesign](moves-and-vouchings.md) | 2027-01-10 | record |

## Operations

| Page | Date | Status |
|---|---|---|
| [A check of sorted time series, leaving routers, the backlog and recent fixes to queries](check-of-the-fixes-to-series-and-backlogs.md) | 2027-01-09 | record |
| [A recorded check of the core: changes of size, global indexes, wrong clocks and power cuts](third-check-of-the-core.md) | 2027-01-09 | record |
| [A recorded check of the core: collections under partitions, mixed transactions, retries and clocks](check-of-the-core-before-the-last-landing.md) | 2027-01-09 | record |
| [An independent check of the day's last fixes](check-of-the-fixes-to-prices-and-the-launcher.md) | 2027-01-09 | record |
| [An independent check of the fixes to archives, resumed restores and lost groups](check-of-the-fixes-to-archives-and-restores.md) | 2027-01-09 | record |
| [An independent check of the fixes to replacements, resyncs and starved primaries](check-of-the-fixes-from-the-walks.md) | 2027-01-09 | record |
| [An independent check of the second round of fixes](reading-check-of-the-fixes-to-forgotten-groups.md) | 2027-01-09 | record |
| [Checking four drivers through restarts, and against release 0.3.0](check-of-clients-before-the-last-landing.md) | 2027-01-09 | record |
| [The last drills, on the release build of 481c09dc](check-of-the-release-build-481c09dc.md) | 2027-01-09 | record |
| [The seeds that had failed, run again](check-of-the-old-seeds.md) | 2027-01-09 | record |
| [Vouching, archives in S3, and the runbooks](check-of-vouching-and-archives-at-0-3-0.md) | 2027-01-09 | record |
| [An independent check of drafted reads, wider shares, the gate's ramp and quicker moves](hubs-shares-and-moves.md) | 2027-01-10 | record |
| [An independent check of incremental backups, and of moves that are read on workers](incremental-backups-and-moves.md) | 2027-01-10 | record |
| [An independent check of promotions that are run again, and of overload](check-of-promotions-and-overload.md) | 2027-01-10 | record |
| [An independent check of the gate, refusals, shared links and riders](gate-links-and-riders.md) | 2027-01-10 | record |
| [An independent check of the shorter manual](check-of-the-shorter-manual.md) | 2027-01-10 | record |
| [The last independent check of 0.5.0](last-check-of-0-5-0.md) | 2027-01-10 | record |
| [The promises and the drills, on the frozen build](drills-on-the-frozen-build.md) | 2027-01-10 | record |

## Queries

| Page | Date | Status |
|---|---|---|
| [An independent check of the move to MongoDB 8](check-of-mongodb-8-answers.md) | 2027-01-08 | record |
| [Independent check of reads beside zones, folds and moves, and of samples](reads-beside-zones-and-folds.md) | 2027-01-08 | record |
| [Independent check of reads on backups, split scans, wildcard sorts and streams' pages](reads-and-streams.md) | 2027-01-08 | record |
| [An independent check of the fixes to queries, places and rights](check-of-the-fixes-to-queries-places-and-roles.md) | 2027-01-09 | record |
| [An independent check of the fixes to writes, capped collections and change streams](check-of-the-fixes-to-writes-and-streams.md) | 2027-01-09 | record |
| [Checking drivers' answers against MongoDB, under faults and through an upgrade](drivers-answers-under-faults.md) | 2027-01-09 | record |
| [Features in pairs](features-in-pairs.md) | 2027-01-09 | record |

## Replication

| Page | Date | Status |
|---|---|---|
| [Check of groups of five](check-of-groups-of-five.md) | 2027-01-08 | record |
| [Check of the model of five](check-of-the-model-of-five.md) | 2027-01-08 | record |
| [A check of the fixes to long turns, parked requests, disks and zones](check-of-the-fixes-to-long-turns.md) | 2027-01-09 | record |
| [A check of the rules for outdated memberships](check-of-the-fixes-to-replaced-machines.md) | 2027-01-09 | record |

## Retries

| Page | Date | Status |
|---|---|---|
| [A check of the last fixes to statuses, time series, collated lists, migrations, replacements and drains](check-of-the-last-fixes-to-statuses-series-and-drains.md) | 2027-01-09 | record |

## Security

| Page | Date | Status |
|---|---|---|
| [An independent check of the guards, the geometry and format 31](check-of-the-fixes-to-security-and-geometry.md) | 2027-01-09 | record |

## Sharding

| Page | Date | Status |
|---|---|---|
| [An independent check of key zones](key-zones.md) | 2027-01-08 | record |
| [An independent check of kept ranges](check-of-kept-ranges.md) | 2027-01-09 | record |
| [An independent check of late fixes to the watchdog, drains, indexes, restores and migration](check-of-the-fixes-to-watchdogs-drains-and-conversions.md) | 2027-01-09 | record |

## Speed

| Page | Date | Status |
|---|---|---|
| [Threads that follow the load, admission, and drafts' shortcuts](threads-and-admission.md) | 2027-01-08 | record |

## Storage

| Page | Date | Status |
|---|---|---|
| [An independent check of folding, moves in slices, and transactions of 63 MiB](folding-and-moves-in-slices.md) | 2027-01-08 | record |

## Testing

| Page | Date | Status |
|---|---|---|
| [A second hunt for requests that stop a group](second-hunt.md) | 2027-01-04 | record |
| [A third hunt for requests that stop a group](third-hunt.md) | 2027-01-04 | record |
| [An independent check of the promises](independent-check.md) | 2027-01-04 | record |
| [An independent review](independent-review.md) | 2027-01-04 | record |
| [Bugs found by simulation](bugs-found-by-simulation.md) | 2027-01-04 | record |
| [Checking global indexes, joins, `$out`, expiry and restores](checking-global-indexes.md) | 2027-01-04 | record |
| [Checking shared increments](checking-shared-increments.md) | 2027-01-04 | record |
| [Checking the query language against MongoDB](checking-against-mongodb.md) | 2027-01-04 | record |
| [Failures that were seen once](unexplained-failures.md) | 2027-01-04 | record |
| [The black-box check](black-box-check.md) | 2027-01-04 | record |
| [The last checks](final-checks.md) | 2027-01-04 | record |
| [A coverage count that was wrong](a-coverage-count-that-was-wrong.md) | 2027-01-05 | record |
| [A fourth hunt: renames and accepted losses](fourth-hunt.md) | 2027-01-05 | record |
| [A hunt in the catalog, in routes and in reads](third-hunt-ddl.md) | 2027-01-05 | record |
| [A third hunt: indexes, twins and moves](third-hunt-indexes.md) | 2027-01-05 | record |
| [A third hunt: locks, shared increments and commits in turns](third-hunt-commits.md) | 2027-01-05 | record |
| [A third hunt: lost groups and a vouched catalog](third-hunt-lost-groups.md) | 2027-01-05 | record |
| [A third hunt: the store, the log and old versions](third-hunt-storage.md) | 2027-01-05 | record |
| [A third hunt: the tools](third-hunt-tools.md) | 2027-01-05 | record |
| [A third hunt: the wire, the server and the launcher](third-hunt-wire.md) | 2027-01-05 | record |
| [A third hunt: transactions, retries and time](third-hunt-transactions.md) | 2027-01-05 | record |
| [Existing tests that the round of fixes changed](changed-tests.md) | 2027-01-05 | record |
| [Suspect: a successor reads documents on its own thread](suspect-inherit-reads-on-the-thread.md) | 2027-01-05 | record |
| [The fixes' tests, run against 59a52e3](tests-against-59a52e3.md) | 2027-01-05 | record |
| [The independent check of the round of fixes](checks-of-the-last-round.md) | 2027-01-05 | record |
| [The third hunt: replicas, logs and stores](third-hunt-replica.md) | 2027-01-05 | record |
| [The third hunt: security](third-hunt-security.md) | 2027-01-05 | record |
| [Third hunt: writes that are sent again](third-hunt-resends.md) | 2027-01-05 | record |
| [What was suspected at 59a52e3, and which checks had been loosened](suspects.md) | 2027-01-05 | record |
| [An independent check after the restructuring](check-after-the-restructuring.md) | 2027-01-08 | record |
| [An independent check of batches, drains and disks](check-of-batches-drains-and-disks.md) | 2027-01-08 | record |
| [An independent check of four late changes](check-of-four-late-changes.md) | 2027-01-08 | record |
| [An independent check of old statuses, the audit log and live control](check-of-operations.md) | 2027-01-08 | record |
| [An independent check of rolling upgrades, and of `old-statuses`](check-of-rolling-upgrades.md) | 2027-01-08 | record |
| [An independent check of the planner, collations and the new indexes](check-of-the-planner-and-new-indexes.md) | 2027-01-08 | record |
| [An independent check of the tools and the commands](check-of-the-tools-and-commands.md) | 2027-01-08 | record |
| [An independent check of workers, the direct log and reservations](check-of-workers-and-the-direct-log.md) | 2027-01-08 | record |
| [Checking change streams, migration and custom roles](streams-migration-and-roles.md) | 2027-01-08 | record |
| [Checking continuous backup](continuous-backup.md) | 2027-01-08 | record |
| [Checking definitions in transactions, hidden restores and zones](definitions-restores-and-zones.md) | 2027-01-08 | record |
| [Checking the promises after the commit of two rounds](checks-after-two-rounds.md) | 2027-01-08 | record |
| [Every fixed bug's script, after the restructuring](scripts-after-the-restructuring.md) | 2027-01-08 | record |
| [Every promise, with archives, folded deltas and groups of five](promises-with-archives-folds-and-five.md) | 2027-01-08 | record |
| [The last check after the new commit path](last-check-after-the-new-commit-path.md) | 2027-01-08 | record |
| [The last list of bugs, and the waits that remain](known-bugs-at-the-end.md) | 2027-01-08 | record |
| [The promises at 59a52e3](promises-at-59a52e3.md) | 2027-01-08 | record |
| [The suites on a crowded machine, after groups of five](suites-on-a-crowded-machine.md) | 2027-01-08 | record |
| [Two hours of faults, after moves learnt to keep their progress](hours-of-faults-after-the-drain-fix.md) | 2027-01-08 | record |
| [Archives under hung routers, and what the last check had left](archives-under-hangs.md) | 2027-01-09 | record |
| [The last hour of faults, which failed](the-last-hour-of-faults.md) | 2027-01-09 | record |
| [A check of refined shard keys, and of changing a key by a copy](refined-shard-keys.md) | 2027-01-10 | record |
| [A check of the last changes to format 32](last-changes-of-format-32.md) | 2027-01-10 | record |
| [A check of the routers' changes since 0.4.0](routers-after-format-32.md) | 2027-01-10 | record |
| [Every promise, with full pools and format 32](promises-with-full-pools-and-format-32.md) | 2027-01-10 | record |
| [The first checks of format 33](first-checks-of-format-33.md) | 2027-01-10 | record |

## Transactions

| Page | Date | Status |
|---|---|---|
| [Exceptions that the fixes added](exceptions-added.md) | 2027-01-05 | record |
| [The waits that remain under promise 5](waits-that-remain.md) | 2027-01-05 | record |
| [An independent check of earlier votes, patience and cheap statuses](check-of-earlier-votes.md) | 2027-01-08 | record |
| [An independent check of reservations, anchors and freshness without the probe](check-of-the-commit-path.md) | 2027-01-08 | record |
| [A second check of the core, and of every promise](second-check-of-every-promise.md) | 2027-01-09 | record |
| [The core's promises under load and faults: five small bugs, and no new loss](check-of-the-core-at-0-3-0.md) | 2027-01-09 | record |
