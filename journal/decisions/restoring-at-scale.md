# Restoring at scale

*2027-01-08 · operations · current*

[The first archive](continuous-backup.md) was restored by one process, which began its load afresh if it was interrupted, and renamed collections one by one in view of applications. One cursor fed it.

## What was chosen

Only the chosen designs were built. The alternatives were rejected by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| Sharing an archive among machines | The archiver stores documents and events in 32 buckets, by the hash of `_id`. Quiet buckets share a chunk | Each machine filtering all of it: a day's events at the target's peak are 6 TB. Sharing by group: a document's events follow it from group to group |
| Where progress is kept | A collection in the staging database, which the role `restore` may read | A local file, which dies with its machine. The archive, which may be read-only |
| Trusting that progress | Not at all. Duplicates are ignored, and the sum of all machines' digests decides | Counting exactly, which needs the note and the batch in one transaction |
| Hiding a restore that is half done | Close every name, then rename. A client sees all old, errors, or all new | Renaming many collections at once, which needs a second commit protocol in the catalog. Making clients wait, which is for ever if the restore dies |
| More than one cursor | Slices of a segment's time, each through its own router thread | A command that passes on one group's rows. The archiver would have had to repeat the merge's rules for groups that join, leave and are lost |
| Outcomes | A retryable write's row has its ID. Certain outcomes are listed again, in at most a tenth of the time | Calling a retryable write aborted because its events are later. One of its statements may have run earlier, as a transaction under the router's ID |
