# A restore finishes with a collection before it opens it

*2027-01-09 · backups · current*

**Problem.** A restore had two jobs left after its renames: starting expiry, and marking the commits that it had erased. Applications were at work by then, and after an interruption for any length of time.
So it [missed a renamed collection](../bugs/backups/bug-resumed_restore_leaves_a_renamed_collection_without_expiry.md), and [marked a commit that it had kept](../bugs/backups/bug-resumed_restore_makes_a_kept_commit_unknown.md).

**Chosen.** It closes every name, marks once, and then gives each part its lifetimes and its real name. A group answers a closing only once the transactions prepared in that collection are decided, so the marking misses none.
Expiry passes over the staging database, so a part that has its lifetimes stays as the backup has it.

These were weighed by reading the code. Nothing was measured.

| Option | Why not |
|---|---|
| Find an opened collection by its id, and an index by its name | It cannot tell the restore's index from one that an application has made again without a lifetime, and would then delete documents |
| Make the parts with their lifetimes | A router of 0.3.0 would expire them throughout the loading |
| Skip the marking only in a run that carries on | A first run would still mark what commits during its renames |

**Cost.** `--drop` of a single collection used to be one atomic rename, and now closes the name too. Names stay closed while every ledger is listed, which was done before and after. It is done once in place of twice.
A run that 0.3.0 left unfinished is still ended in the old way.
