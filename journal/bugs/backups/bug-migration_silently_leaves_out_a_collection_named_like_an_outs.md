# A migration silently left out a collection that was named like a `$out`'s

*2027-01-09 · backups · fixed*

**Found by** the independent check of the fixes to the tools, 2027-01-09.

**How it showed.** `tmp.agg_out.monthly` was not carried, and the cut-over exited 0.

**Cause.** [Leaving out temporary collections](bug-migration_ends_when_mongodb_is_running_an_out.md) went by the prefix alone.

**Fix.** The rest of the name must be a UUID or an ObjectId.

**Test.** The script, which `make test` runs.
