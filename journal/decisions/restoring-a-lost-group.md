# Restoring only what a lost group held

*2027-01-08 · backups · current*

## The problem

The runbook for a group that had lost all its disks ended "then restore a backup". `restore` could only replace whole collections,
so that erased every healthy group's writes since the backup. `tests/bugs/runbook_for_a_lost_group_erases_the_healthy_groups_writes.py`
showed it: of 300 later writes about two thirds survived the loss, and none the repair.

## Which documents

| Option | Why not |
|---|---|
| The lost group's own files in the backup | Ranges move. One that left it before the loss would get its deleted documents back, and one that came would stay empty. |
| The ranges that the successor owns now | It is empty, so the balancer gives it live ranges within seconds. Their deleted documents would come back too. |
| Whatever the backup has and the cluster lacks | That undoes every deletion in the cluster. |
| Read the catalog at the time of the loss | Old versions last five minutes, and fetching a backup takes longer. |
| **Record the ranges when the loss is accepted** | Chosen. One small catalog document for each collection that the group had a part of. |

One reading of the layouts is not enough. Before the successor is listed, a handover *to* the lost group may be decided but not yet in the
catalog. Afterwards, a drain may already have moved a range *away*. So they are read at both moments, and a key in either counts.
These were reasoned, and no test stages those two races. [An independent check](../reviews/check-of-the-tools-and-commands.md) lost groups amid moves and drains.

## Not bringing back too much

- Inserts alone never overwrite. But a document whose shard key has changed lives on in a healthy group, where an insert does not meet it.
  Refusing every `_id` that exists would lose real twins. So a live document supersedes the lost one only if the backup has no twin of it.
  That costs a query by `_id` for each batch, and one more reading of the collection's files if any is found.
- A second run would bring back what had been deleted since the first. So the catalog keeps a count for each file, and a list of those that were refused.
- A collection that was dropped and made again has the old name. Format 3 gives each collection an identity, which also follows renames.

What cannot be told is a deletion in a lost range, before or after the loss: nothing is left of it. Refusing writes to those ranges until the
restore would settle the second kind, but would keep them down for hours, and for ever where there is no backup.

The backup's outcomes are not restored. The cluster already answers `OutcomeUnknown` for whatever only the lost group knew.

Guarded by `tests/test_runbooks.py`, which takes its commands from `docs/backups.md`.

## What becomes of each document

| A document of the backup, in a lost range | |
|---|---|
| Its `_id`, or one that the collation makes equal, is live under the same shard key | The live one is kept |
| Its `_id` is live under another shard key, or was deleted there | It is *in doubt*, since that may be the same document or a twin. If the backup has twins of a live one, they are all put back, and it is named |
| Another has taken one of its keys in an index with `unique` or `prepareUnique` | It is named and left out. Resolve that, and run the command again. Duplicates that the backup itself has in a prepared index are all put back |
| It was deleted after the loss was accepted | It stays deleted. So it does if a group that is left deleted it earlier, while changes were being recorded |
| Its collection has been renamed | It goes to the new name. A rename during the command stops it: run it again |
| Its collection was restored, and then renamed | It is left out with a warning. Give it its old name, and run again with `--collection` |
| Its collection has been dropped and made again, or replaced | The collection is named and left alone. `--collection` restores it all the same |
