# The log holds rows, and only a primary has a shard

*2027-01-04 · replication · current*

**Problem.** The first design had every member keep a table of prepared transactions and locks as it applied the log,
with code for stepping up and down. Most of the published bugs that we read about sit in exactly that code: state that
is rebuilt differently after a failover, waiters woken by a step-down, entries that one member applies differently.

**Options.**

1. *Logical entries* (prepare, commit, insert...), which every member interprets. Small commit records; but backups
   must parse documents to maintain indexes, and an entry that trips a bug crashes all three in turn.
2. *Physical entries*: the rows to put and delete. Backups read nothing and decide nothing.

**Chosen: 2.** Prepares, votes, outcomes, receipts and clocks are rows like any other, so a backup "holds" a prepared
transaction simply by holding its row, and a checkpoint carries it with no further code. The `Shard` is built from
those rows when a member becomes primary, and dropped whole when it stops being one. There is no step-down logic to
get wrong: waiters and unsent replies vanish, and routers resend.

**What it costs.** A prepared write is logged twice, in the prepare and again as a version at its commit time. Deltas
make that small for updates; an insert in a cross-group transaction pays in full. Step-up must read the prepared rows
and their documents (the `prepared-failover` drill times it with 3,000). Those rows are keyed by prepare time, and a
logged mark says where the live ones begin; keyed by transaction, the scan would cross every deleted row that had not
been compacted yet.

**Reading uncommitted state.** The design said that reads wait for pending writes. Instead every request runs against
the store plus an overlay of unreplicated rows, and its *reply* waits for the entries that it saw. Writes to one
document then pipeline with no special case. Rows that carry out a decided commit are exempt, since any successor
would write the same ones; that lets a lock pass on one replication round sooner.

**Found while writing it.** A deposed primary that never saw a prepare would have acknowledged its `Decide` at once, as
it had nothing to do. The router would then have told the other participants to forget the commit time, while the real
primary still held the prepare. So an acknowledgement for an unknown attempt waits for a leadership check.
