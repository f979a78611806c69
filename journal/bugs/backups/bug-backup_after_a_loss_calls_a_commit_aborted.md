# A backup that was taken after a loss called a commit aborted

*2027-01-05 · backups · fixed*

**How it showed.** A transaction committed in one group, its session went on, and its document moved to another. The first group was lost, and the status became `OutcomeUnknown`.
The cluster was then backed up and restored elsewhere. There the status was `aborted`, though the document had been restored, against P27.

**Cause.** A backup listed the ledgers of the groups that were left. It left out [the old numbers](../lost-groups/bug-lost_group_calls_its_commits_aborted.md), which say what the lost ledger may have had.

**Fix.** It lists those too, as possible, each standing for its session's lower numbers (`describe_lost` in `router/src/outcomes.rs`). They cover every write that is left, since a number follows its document.
A blind bucket needs nothing more: a restored cluster speaks only of the writes that it has.

**Tests.** `a_backup_calls_nothing_aborted_that_may_have_committed_in_a_lost_group` in `crates/router/tests/router/losses.rs`, which fails without the fix; and [the script](../../../tests/bugs/backups/backup_after_a_loss_calls_a_commit_aborted.py).

**Cost.** Such a backup has a few more small documents for each session of before the loss. Where it is restored, such a session's aborted IDs of that time are unknown, even if they had been called `aborted`.
The documents have a new field, which an older router passes over. A backup of another cluster takes one more request.

## Independent check

Its test fails without the fix. It left out the number 0, which the old numbers do not tell from a session that was only asked about. Go's driver and Java's begin at 1, but early versions of Java's began at 0.
That number is now listed too, and heeded only when it is the one in question. `nor_a_write_whose_number_was_zero` fails without that.

Read, and found sound: a page with no documents, the same session on several pages, a loss that is accepted during the listing, a backup of a restored cluster, and an earlier build's backup, whose documents lack `lost`.

**A second check**, of the number 0, found nothing. It was by reading, and a run of its test. A `lost` block begins at its very number, so only that of 0 is passed over, and only for a higher number.
A cluster that has accepted no loss lists none. Where such a backup is restored, a session that was only asked about cannot use the number 0, and its status is unknown.
