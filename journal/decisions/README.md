# Decisions

<!-- Generated by scripts/journal.py from each page's first lines. -->

The problem, the options that were tried, and why one was chosen.

## Backups

| Page | Date | Status |
|---|---|---|
| [Backups are snapshot reads](backups.md) | 2027-01-04 | current |
| [Every state can be backed up, and every backup restores](every-backup-restores.md) | 2027-01-04 | current |
| [A migration carries `_id`s, and reads each document again](migrating-by-id.md) | 2027-01-08 | current |
| [Checking a backup in one pass](checking-a-backup-in-one-pass.md) | 2027-01-08 | current |
| [Importing: whole, or not at all](importing-whole-or-not-at-all.md) | 2027-01-08 | current |
| [Migrating from formats 2, 20 and 29](statuses-of-format-20.md) | 2027-01-08 | current |
| [Restoring only what a lost group held](restoring-a-lost-group.md) | 2027-01-08 | current |
| [What a restore in place says of the commits that it erases](erased-commits.md) | 2027-01-08 | current |
| [A restore finishes with a collection before it opens it](a-restore-finishes-with-a-collection-before-opening-it.md) | 2027-01-09 | current |
| [Time series in dumps](time-series-in-dumps.md) | 2027-01-09 | current |
| [A standby applies each batch as one transaction](a-standby-cluster.md) | 2027-01-10 | current |
| [A standby compares states, and carries fates](a-standby-compares-states.md) | 2027-01-10 | current |
| [Backups in slices, and only what is new](backups-in-slices.md) | 2027-01-10 | current |
| [Silence is not consent to a promotion](promoting-a-standby.md) | 2027-01-10 | current |

## Catalog

| Page | Date | Status |
|---|---|---|
| [`create` and `createIndexes` in a transaction](defining-in-a-transaction.md) | 2027-01-08 | current |

## Indexes

| Page | Date | Status |
|---|---|---|
| [Choosing indexes, and figures that cost little](planner.md) | 2027-01-04 | current |
| [Entries written first, or in the same transaction](written-first-or-together.md) | 2027-01-04 | current |
| [Global indexes that only choose groups](global-indexes.md) | 2027-01-04 | current |
| [Writes whose keepers are all down](lost-keepers.md) | 2027-01-04 | current |
| [Geospatial, text and wildcard indexes](special-indexes.md) | 2027-01-08 | current |
| [A conversion is a state of its index](unique-conversion.md) | 2027-01-09 | current |
| [A unique index across groups, without a transaction](unique-across-groups.md) | 2027-01-10 | current |
| [Building an earlier release's indexes again](renewing-indexes.md) | 2027-01-10 | current |

## Limits

| Page | Date | Status |
|---|---|---|
| [One budget a turn, and no waiting for drafts](one-budget-a-turn.md) | 2027-01-08 | current |
| [A primary that is behind tells routers how much to send](backpressure.md) | 2027-01-09 | superseded by the gate |
| [An allowance for prices that have risen](risen-prices.md) | 2027-01-09 | current |

## Lost groups

| Page | Date | Status |
|---|---|---|
| [Reconciling the catalog and the groups after a vouching](reconciling-after-a-vouching.md) | 2027-01-09 | current |
| [Routers as witnesses: `aborted` only on proof](routers-as-witnesses.md) | 2027-01-09 | current |
| [A range arrives on every disk of its recipient, or not at all](ranges-arrive-on-every-disk.md) | 2027-01-10 | current |
| [Putting a lost document back in one step](putting-back-in-one-step.md) | 2027-01-10 | current |

## Operations

| Page | Date | Status |
|---|---|---|
| [Nothing grows without bound, but status](bounds.md) | 2027-01-04 | current |
| [One request fails alone](containment.md) | 2027-01-04 | current |
| [Watching a cluster](watching.md) | 2027-01-04 | current |
| [A randomised test that looks for one order](randomised-orders.md) | 2027-01-05 | current |
| [Change streams](change-streams.md) | 2027-01-08 | current |
| [Continuous backup](continuous-backup.md) | 2027-01-08 | current |
| [Control without a restart, and the last day](live-control.md) | 2027-01-08 | current |
| [Dating a commit for a restore](dating-a-commit.md) | 2027-01-08 | current |
| [Packages, and what a build says about itself](packages.md) | 2027-01-08 | current |
| [Preferring a zone for primaries](preferring-a-zone.md) | 2027-01-08 | current |
| [Restoring at scale](restoring-at-scale.md) | 2027-01-08 | current |
| [Rolling upgrades: one cluster version, and gates](rolling-upgrades.md) | 2027-01-08 | current |
| [Statistics by query shape](query-statistics.md) | 2027-01-08 | current |
| [What is off by default](off-by-default.md) | 2027-01-08 | current |
| [Windows, percentiles and the other stages of reports](reports.md) | 2027-01-08 | current |
| [Leads about drivers, and what came of them](leads-in-drivers.md) | 2027-01-09 | current |
| [One class for each error code](error-classes.md) | 2027-01-09 | current |
| [The manual's ten contradictions](the-manuals-contradictions.md) | 2027-01-09 | current |
| [The verdicts on leads in backups, restores, imports and migrations](leads-in-tools.md) | 2027-01-09 | current |
| [Verdicts on the leads in replication](leads-in-replication.md) | 2027-01-09 | current |
| [Walks through orders of events](walks-of-the-replica.md) | 2027-01-09 | current |
| [What the fixes to hangs cost](what-the-fixes-to-hangs-cost.md) | 2027-01-09 | current |
| [What the restore of a lost group knows](what-a-lost-groups-restore-knows.md) | 2027-01-09 | current |
| [A collection is read-only while its copy takes its place](a-read-only-collection-for-the-switch.md) | 2027-01-10 | current |
| [A shard key is changed by a copy, with writes refused for the switch](changing-a-key-by-a-copy.md) | 2027-01-10 | current |
| [A shorter manual](a-shorter-manual.md) | 2027-01-10 | current |
| [A stream looks up its documents in batches](lookups-in-batches.md) | 2027-01-10 | current |
| [An archive follows the ledgers](following-the-ledgers.md) | 2027-01-10 | current |
| [An archive reads each group's changes apart](change-feeds.md) | 2027-01-10 | current |
| [Connections that a router's threads share, and that hold messages](shared-links.md) | 2027-01-10 | current |
| [Format 30 opens after a full stop, and format 31's gates go](stopped-upgrades.md) | 2027-01-10 | current |
| [Forming a cluster from one list of machines](forming-from-a-topology.md) | 2027-01-10 | current |
| [Keeping drivers through a short cut, and through a rolling restart](drivers-through-cuts-and-restarts.md) | 2027-01-10 | current |
| [One word for one meaning, and commands off `Operation`](one-word-one-meaning.md) | 2027-01-10 | current |
| [Packing the ledger](packing-the-ledger.md) | 2027-01-10 | current |
| [Refusals that drivers act on, and work that nobody waits for](refusals-and-time-limits.md) | 2027-01-10 | current |
| [Sending drivers away without clearing their pools, and only if it helps](leaving-drivers-their-pools.md) | 2027-01-10 | current |
| [Thin LTO for release builds](thin-lto.md) | 2027-01-10 | current |

## Performance

| Page | Date | Status |
|---|---|---|
| [Five trials for a full primary, none of which gained](five-trials-for-a-full-primary.md) | 2027-01-10 | record |
| [Taking work off a hub's deciding thread](the-hubs-thread.md) | 2027-01-10 | current |
| [The slice: parts of the full-size cluster, on one machine](the-slice.md) | 2027-01-10 | current |

## Queries

| Page | Date | Status |
|---|---|---|
| [Answers that were silently different](same-answers.md) | 2027-01-04 | current |
| [Documents stay as bytes](raw-documents.md) | 2027-01-04 | current |
| [Pipelines: joins, partial groups and one memory budget](pipelines.md) | 2027-01-04 | current |
| [Capped collections, and what else frameworks expect](capped-collections-and-frameworks.md) | 2027-01-08 | current |
| [Collations travel in the filter, and are current for a call](collations.md) | 2027-01-08 | current |
| [Loops within loops](loops-within-loops.md) | 2027-01-08 | current |
| [MongoDB 8 is the reference](mongodb-8-is-the-reference.md) | 2027-01-08 | current |
| [Plans are measured, and indexes remember what they have held](planner-and-scans.md) | 2027-01-08 | current |
| [The primary admits a report, and a backup reads it](reports-on-backups.md) | 2027-01-08 | current |
| [What a quiet read pays for](cost-of-a-read.md) | 2027-01-08 | current |
| [`$rand` in cores that have no randomness](random-numbers-in-queries.md) | 2027-01-08 | current |
| [Leads in queries, and what came of each](leads-in-queries.md) | 2027-01-09 | current |

## Replication

| Page | Date | Status |
|---|---|---|
| [Failover, and what replication costs](failover.md) | 2027-01-04 | current |
| [Members that are neither well nor dead](grey-failures.md) | 2027-01-04 | current |
| [Noticing a change of format](format-versions.md) | 2027-01-04 | current |
| [Replacing a member: a new node in the same place](replacing-members.md) | 2027-01-04 | current |
| [Replacing a silent primary in half a second](silent-primaries.md) | 2027-01-04 | current |
| [Restarts and handovers that clients do not notice](unnoticed-restarts.md) | 2027-01-04 | current |
| [Resync](resync.md) | 2027-01-04 | current |
| [The log holds rows, and only a primary has a shard](physical-log.md) | 2027-01-04 | current |
| [The log's files](log-format.md) | 2027-01-04 | current |
| [The restart gate](restart-gate.md) | 2027-01-04 | current |
| [Writes that vouching gives up](given-up-writes.md) | 2027-01-04 | current |
| [Groups of five](groups-of-five.md) | 2027-01-08 | current |
| [Telling a restored machine by its VM generation ID](vm-generation.md) | 2027-01-08 | current |
| [Keeping the lead through a long turn](long-turns.md) | 2027-01-09 | current |
| [Nodes that elect under an outdated membership](outdated-memberships.md) | 2027-01-09 | current |
| [Data nodes keep the catalog's membership for new routers](witnesses-of-the-catalog.md) | 2027-01-10 | current |
| [Leaving a machine that is only a little slow](slow-machines.md) | 2027-01-10 | current |
| [Telling a restored machine by the uptime that it has lost](lost-uptime.md) | 2027-01-10 | current |

## Retries

| Page | Date | Status |
|---|---|---|
| [Binding a receipt to its statement](write-digests.md) | 2027-01-10 | current |

## Routers

| Page | Date | Status |
|---|---|---|
| [Renames, expiry and views, with nobody in charge](renames-and-expiry.md) | 2027-01-04 | current |
| [Speaking to drivers](wire-protocol.md) | 2027-01-04 | current |
| [The catalog is ordinary documents](catalog.md) | 2027-01-04 | current |
| [The router is async code on an executor of its own](router-core.md) | 2027-01-04 | current |
| [One handle for each of the router's folders](router-handles.md) | 2027-01-08 | current |
| [Requests that name their replies](typed-requests.md) | 2027-01-08 | current |
| [Reserved names, and the shard key's index](reserved-names.md) | 2027-01-08 | current |
| [What keeps a cursor alive, and what ends it](cursor-lifetimes.md) | 2027-01-08 | current |
| [Claims, recovery and admission each get an owner](owners-for-claims-recovery-and-admission.md) | 2027-01-10 | current |

## Security

| Page | Date | Status |
|---|---|---|
| [Limits on clients and on regular expressions](limits.md) | 2027-01-04 | current |
| [Logins, signed times, and whose a session is](logins.md) | 2027-01-04 | current |
| [One budget for all work on a client's input](work-budget.md) | 2027-01-04 | current |
| [TLS, and what it costs](tls.md) | 2027-01-04 | current |
| [Custom roles lie among the users, and are granted by id](custom-roles.md) | 2027-01-08 | current |
| [The audit log](audit-log.md) | 2027-01-08 | current |
| [A router without `auth` refuses to serve in a cluster that has logins](required-logins.md) | 2027-01-10 | current |

## Sharding

| Page | Date | Status |
|---|---|---|
| [Changing a shard key](changing-a-shard-key.md) | 2027-01-04 | current |
| [Growing at the peak: a handover concerns two groups](growing-at-the-peak.md) | 2027-01-04 | current |
| [Many moves at once, which resume, and cost only their range](many-moves.md) | 2027-01-04 | current |
| [Moving ranges, balancing them, and removing groups](moving-ranges.md) | 2027-01-04 | current |
| [One `_id` in two groups](twins.md) | 2027-01-04 | current |
| [Queries that go to every group](queries-to-every-group.md) | 2027-01-04 | current |
| [Reads without the shard key](reads-without-the-shard-key.md) | 2027-01-04 | current |
| [Sparing a group that holds a hub](sparing-busy-groups.md) | 2027-01-04 | current |
| [Writing one document without its shard key](writes-without-the-shard-key.md) | 2027-01-04 | current |
| [Copying ranges in large batches and small slices](copying-ranges.md) | 2027-01-08 | current |
| [Key zones: keeping a range's documents, and their values, in chosen groups](key-zones.md) | 2027-01-08 | current |
| [Moves keep their progress](moves-keep-their-progress.md) | 2027-01-08 | current |
| [Upserts that search at length](upserts-that-search-at-length.md) | 2027-01-08 | current |
| [Keys under a collation](keys-under-a-collation.md) | 2027-01-09 | current |
| [A jumbo range is a value that the balancer has weighed](jumbo-ranges.md) | 2027-01-10 | current |
| [Moves and resyncs that give way to commits](copies-that-give-way.md) | 2027-01-10 | current |
| [Refining a shard key](refining-a-shard-key.md) | 2027-01-10 | current |

## Speed

| Page | Date | Status |
|---|---|---|
| [CPU per write: the request path](cpu-per-write.md) | 2027-01-04 | current |
| [Past capacity, transactions go first](overload.md) | 2027-01-04 | current |
| [RocksDB is compiled once](build-cache.md) | 2027-01-04 | current |
| [Room on a primary's thread, and cheaper backups](room-on-the-thread.md) | 2027-01-04 | current |
| [The load generator has its own client](load-generator.md) | 2027-01-04 | current |
| [Threads and sockets](threads.md) | 2027-01-04 | current |
| [Where the 8% went, and six ways to a cheaper write](fewer-wake-ups.md) | 2027-01-04 | current |
| [A router's threads follow its load](threads-follow-the-load.md) | 2027-01-08 | current |
| [Admission control in primaries and routers](admission-control.md) | 2027-01-08 | superseded in its routers by the gate |
| [Boxing the rare variants of requests and replies](smaller-messages.md) | 2027-01-08 | current |
| [Caching sessions under a backlog](sessions-under-a-backlog.md) | 2027-01-08 | current |
| [Calling workers in only when turns are long: not yet shipped](workers-for-long-turns.md) | 2027-01-08 | current |
| [Holding a group's entries apart: rejected](holding-entries-apart.md) | 2027-01-08 | current |
| [Hurrying every transaction's rounds](hurrying-every-round.md) | 2027-01-08 | current |
| [Less work for each request, and a thread for the links](work-per-request.md) | 2027-01-08 | current |
| [Workers draft, and one thread decides](workers.md) | 2027-01-08 | current |
| [Bounding open transactions](bounding-open-transactions.md) | 2027-01-10 | current |
| [In a cluster of one group, a write carries its claim](claiming-writes.md) | 2027-01-10 | current |
| [Letting whatever nobody waits for ride](riders.md) | 2027-01-10 | current |
| [One gate: work waits before it holds anything](the-gate.md) | 2027-01-10 | current |
| [The gate lets a rush in by steps, and takes no jitter for a queue](a-gate-for-rushes-and-jitter.md) | 2027-01-10 | current |
| [What a request costs a router](what-a-request-costs-a-router.md) | 2027-01-10 | current |

## Storage

| Page | Date | Status |
|---|---|---|
| [A document updated a million times](worn-documents.md) | 2027-01-04 | current |
| [How RocksDB is set up](rocksdb.md) | 2027-01-04 | current |
| [Queues: scans that leap over the dead](queues.md) | 2027-01-04 | current |
| [Reads from disk, off the primary's thread](reads-from-disk.md) | 2027-01-04 | current |
| [Scans and bulk loads beside live traffic](long-work.md) | 2027-01-04 | current |
| [The stalls in the tail](stalls.md) | 2027-01-04 | current |
| [Values inline against blob files](blob-files.md) | 2027-01-04 | current |
| [Versions as deltas, and index entries without versions](versions-and-indexes.md) | 2027-01-04 | current |
| [Whole documents against deltas](whole-or-deltas.md) | 2027-01-04 | current |
| [A direct log on io_uring](direct-log.md) | 2027-01-08 | current |
| [A long batch's receipts are read a row at a time](receipts-on-demand.md) | 2027-01-08 | current |
| [A store that does not age: folding, pinning and slowing by degrees](folding.md) | 2027-01-08 | current |
| [Checking the disk, not the kernel's cache](past-the-kernels-cache.md) | 2027-01-08 | current |
| [Getting back the space of deleted and moved documents](getting-space-back.md) | 2027-01-08 | current |
| [A removal leaves a long past alone](long-pasts.md) | 2027-01-10 | current |
| [No work of the store costs a group its primary](slow-stores.md) | 2027-01-10 | current |

## Testing

| Page | Date | Status |
|---|---|---|
| [Fuzzing](fuzzing.md) | 2027-01-04 | current |
| [Model checking](model-checking.md) | 2027-01-04 | current |
| [The drills](drills.md) | 2027-01-04 | current |
| [The simulator](simulator.md) | 2027-01-04 | current |
| [One harness, and still two checkers](one-harness.md) | 2027-01-08 | current |
| [How long `make test` takes](the-length-of-make-test.md) | 2027-01-10 | current |

## Transactions

| Page | Date | Status |
|---|---|---|
| [A collapse at sixty groups: reruns, and hubs found by a unique key](hub-collapse.md) | 2027-01-04 | current |
| [A fresh read across groups in one round](fresh-reads.md) | 2027-01-04 | current |
| [A transaction run again under its old ID](reruns.md) | 2027-01-04 | current |
| [Backlogs that do not drain, and convoys](backlogs.md) | 2027-01-04 | current |
| [Changing a collection beside unrelated traffic](changes-under-load.md) | 2027-01-04 | current |
| [Hot documents: escrow, queues by age, and locking at the read](hot-documents.md) | 2027-01-04 | current |
| [Late copies of a retryable write](late-copies.md) | 2027-01-04 | current |
| [Leases on locks](leases.md) | 2027-01-04 | current |
| [Locking at the first read, and updates that need no round trip](deferred-writes.md) | 2027-01-04 | current |
| [Next in line: notices, ranks, and what still limits the busiest item](next-in-line.md) | 2027-01-04 | current |
| [One round to commit, against a logged decision](commit-rounds.md) | 2027-01-04 | superseded by a second round |
| [Routers settle transactions in doubt; groups never talk to each other](settling-through-routers.md) | 2027-01-04 | current |
| [Routers' clocks run at half speed after a jump](clocks-after-an-election.md) | 2027-01-04 | current |
| [The busiest item: who goes first, and who need not wait](busiest-item.md) | 2027-01-04 | current |
| [Who waits, and who is wounded](locks-and-waiting.md) | 2027-01-04 | current |
| [Limits that were thought unavoidable](unavoidable.md) | 2027-01-05 | current |
| [One fate for each transaction ID](one-fate.md) | 2027-01-05 | current |
| [Why each request ends](why-each-request-ends.md) | 2027-01-05 | current |
| [Anchors: a commit that waits only for its own groups](anchors.md) | 2027-01-08 | current |
| [Epochs: what a lost group had promised](epochs.md) | 2027-01-08 | current |
| [Handing a busy document on sooner](handing-on-sooner.md) | 2027-01-08 | current |
| [Patience that grows when commits are slow](patience.md) | 2027-01-08 | current |
| [Ratifying every commit across groups](ratify-every-commit.md) | 2027-01-08 | current |
| [Reserving numbers, so that a single write takes one round](reservations.md) | 2027-01-08 | superseded |
| [Room for small writes beside a crowd on a large document](headroom.md) | 2027-01-08 | current |
| [Taking freshness from the groups that a transaction touches](freshness-from-touched-groups.md) | 2027-01-08 | current |
| [The order of a batch](order-of-a-batch.md) | 2027-01-08 | current |
| [The shard is eight parts, and its handlers borrow them](shard-parts.md) | 2027-01-08 | current |
| [What a status costs a large cluster](cheap-statuses.md) | 2027-01-08 | current |
| [Every retryable write claims its number](every-write-claims.md) | 2027-01-09 | current |
| [A plain write is never sent back](plain-writes-keep-waiting.md) | 2027-01-10 | current |
| [Placing claim replicas by zone and by load](placing-claim-replicas.md) | 2027-01-10 | current |
| [Reads that are never followed by a write take no lock](readers-that-never-write.md) | 2027-01-10 | current |
| [Sharing increments of real money](sharing-money.md) | 2027-01-10 | current |
| [Waiters give their connections back](full-pools.md) | 2027-01-10 | current |
| [What a hold is made of, and why the busiest item is no faster](what-a-hold-is-made-of.md) | 2027-01-10 | current |
