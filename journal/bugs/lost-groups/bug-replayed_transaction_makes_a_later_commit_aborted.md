# A replayed transaction makes a later commit aborted

*2027-01-09 · lost-groups · open*

**Found** by the independent check of the fixes to statuses, 2027-01-09. After the only group and a router are lost, late copies of a whole old transaction make its session's later commits `aborted`.

**Cause.** Numbers above `first_commit_since_loss` count as new, as [the design](../../decisions/routers-as-witnesses.md) foresaw.

**No fix has been tried.** Without that inference, no status in a blind bucket with a silent router could be `aborted` again.
