# `dbStats` counted half of a transaction

*2027-01-05 · queries · fixed*

**How it showed.** [Transactions moved one document](../../../tests/bugs/queries/db_stats_counts_half_of_a_transaction.py) between two collections, and `dbStats` counted none, or two.
It also missed a collection that was renamed meanwhile. `collStats` of over 100,000 documents and `$shardedDataDistribution` could be torn in the same way.

**Cause.** Each collection was measured by name, at a time of its own. A large one's groups each gave their latest tally, since tallies had no past versions.

**Fix.** All of them use `Operation::figures` (`router/src/figures.rs`). A first round of tallies waits for acknowledged commits, and makes each primary note how its tallies
change, with the times (`shard/src/moves/growth.rs`). The router then picks one time, lists the catalog at it, and asks for the tallies of that time (`Request::TallyAt`).
A group answers only if it still holds the version that the catalog showed, and has been noting since before that time. Otherwise the command starts again, now with a time
chosen as for a backup, and reads at it what it has no tally of: up to 20,000 documents of a collection in a group, and from the fifth try any number. So a busy database is measured too.

**Tests.** `crates/router/tests/router/figures.rs`, and those in `growth.rs`. With the present tally in place of that of the time, the first two fail.

**Cost.** A new request. For a minute after it was asked for a tally, a primary keeps up to 2^18 changes, about 10 MB. A command that has to start again needs every group, and not only those
of its collections. It fails if [no time can be settled](../backups/bug-backup-amid-a-drop.md) for 20 s. Small collections are no longer read, so the usual case is cheaper than before.

## Independent check

Read against a handover, an election or a large commit between the rounds, commits that arrive out of order, and a record that overflows or expires. Each either is undone rightly or makes the group refuse, and the record is bounded.
A later try could take [a time amid a drop](../backups/bug-backup-amid-a-drop.md#independent-check), which is mended, and it now heeds only the changes of what it measures. On real processes, 1,396 runs beside clients that made, dropped and
replaced collections all ended, within 0.2 s. With over 1,000 collections, and transactions making more, the longer of two took 3.4 s. Those runs did not check the figures.
