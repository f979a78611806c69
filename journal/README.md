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
