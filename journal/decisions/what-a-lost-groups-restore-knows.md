# What the restore of a lost group knows

*2027-01-09 · operations · current*

`restore --lost-group` knew only the backup and what was live. An independent check showed with seven scripts that it skipped lost documents in silence, and undid
deletions that healthy disks had seen. Two things were missing: a record of deletions, and any tie between a document and what it was under another shard key.

## Deletions

These were weighed by reading the code. Only the last was built, and nothing was measured.

| Option | Verdict |
|---|---|
| Ask the stores for tombstones | They go with the horizon, minutes later |
| A change stream from the backup's time | It refuses to cross the loss, and any second loss |
| Turn recording on, with no consumer | It cleans up after itself, but forgets after `retentionSeconds`, however little was written |
| A named consumer, and `listDeletions`, which reads each group by itself | **Chosen.** Beside an archiver it also gives the healthy groups' deletions from before the loss |

The first version began the histories while the successor was joining, and 14 of the router's tests hung. A history begins only once earlier prepared transactions are settled, and those can wait for
a second loss to be accepted. So `addShard` does it last, and waits for at most 10 s. If a history begins later than that, the restore says that deletions may be missing.
That [missed the successor's first deletions](../bugs/backups/bug-lost_group_restore_undoes_deletions_made_as_the_loss_is_accepted.md), so it is now part of joining, with the same limit.

A change of shard key is a deletion and an insert in one transaction. So a transaction's deletion from before a loss proves nothing: its insert may have been lost.

The consumer and the note `deletionsKept.GROUP.N` are documents that format 30 reads or ignores, so there is no gate. A loss that it accepted has no note, and its restore [is refused unless told to go on](../bugs/backups/bug-lost_group_restore_brings_back_deletions_that_left_the_history.md).

**Costs.** From the acceptance, every group records its changes, and keeps up to `retentionMiB` until the restore. The restore needs every group, reads all of that history, and holds the keys of the
deletions in memory. An operator who restores nothing must release the consumer. Deletions from before the acceptance are known only if something else had turned recording on.

## Documents in doubt

A live `_id` under a new shard key is a move or a twin. An `_id` that is nowhere was deleted, or moved into the lost range. Putting them back doubles every moved document, and
undoes deletions. Comparing contents is a guess: a move usually changes other fields too. So each is left out and named, and the command exits 1.

They are named once for each backup, after the inserts and from a pass over every file, so an interrupted run hides none. Naming them on every run would leave no way to exit 0.
