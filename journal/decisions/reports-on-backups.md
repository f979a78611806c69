# The primary admits a report, and a backup reads it

*2027-01-08 · queries · current*

**Problem.** Every read ran on a primary. [Workers](workers.md) took long scans off its deciding thread, but a report still used that machine's cores, caches and disk, while two other
copies of the data stood idle. Promise 3 forbids the usual answer, which is to read whatever a backup happens to have.

**Chosen.** The primary reads the first page as ever. That picks the time, raises its clock and ceiling, and waits for every prepared write that the *whole* query could meet.
If the read has proved long, the reply waits until all that is staged has committed, and names that entry. A backup that has applied it has all that the query can find.
So there is no extra round, a short read never leaves the primary, and a backup needs no locks, no clock and no knowledge of prepared transactions.

| What could go wrong on the backup | Why it cannot |
|---|---|
| It lags, is resyncing, or came back with an old disk | It must be through the restart gate, and its last applied entry must be of the read index's term and no earlier |
| Its store is replaced during a page | Replacements are counted, before and after |
| An election, or a vouch that gives entries up | A later term ends the read index. The new primary reads one page, and gives another |
| The group was lost and formed again | The read index names the incarnation |
| The horizon passes, or the index or collection is dropped | Each is a row of the same store, and is read again *after* the page |
| A range moves | The stored definition has the history of its owners, as the primary's has |
| Any error | A backup gives none. It refuses, and the primary is asked |
| The read crashes it | The watchdog names the request, and the router passes neither it nor the scan's other parts on to the primary |

**Options that were weighed, and not built.**

| Option | Why not |
|---|---|
| A closed timestamp in the log, beneath which any backup may read | It trails the oldest prepared transaction, so one election elsewhere would stall every report. Freshness would still need a trip to the primary |
| A request that only admits, before the first page | Two rounds for every short read of a client whose connection string prefers secondaries |
| A cache of documents on the backup | Every applied entry would have to update it, on two members of three, for the sake of rare reports |
| Demanding the router's version of the collection | Every move of a range would send a long report back to the primary for good |

**What the first draft missed.** A backup hears of a commit only with the next entry or heartbeat, and a busy one applies only five times a second. Either would have added 150 to 200 ms
to a report. So a read index announces the commit, and a waiting page hurries the apply. Also, a node's own thread stops when a worker's job has lasted a second. A backup's pages wait
for the disk, so they have a pool that it does not wait for.

**Checks.** `SECONDARY_SEEDS` gives any seed a twin whose reads prefer backups. The first such seeds catch `AwaitReadIndex`. A hundred seconds of them did not catch both `ReplicateReadIndex` and
`RecheckBackupPage`, whose windows are a single round or page, so the shard's tests stage those. The black-box check has the workload `reports`.
With `move`, `build` and all its ordinary faults, on seed 1, the promises held and backups served about 3,000 pages.

**Not shown: that four reports add at most a fifth to a move's p99.** `benchmarks.reports` ran twice for 4 s, with three groups on one machine of 32 cores, at 2,000 writes a second.
The host kept a fifth as much processor time from it as it used, and the backups shared the primaries' cores. It needs backups on machines of their own.

| Four reports on | A move's p99, ms | One report, ms |
|---|--:|--:|
| Nothing | 65, 22 | |
| The primaries | 198, 79 | 44 |
| The backups | 63, 81 | 67 |
