# A resync passed over slow donors for ever

*2027-01-09 · replication · fixed*

**Found by** the independent check of the fixes to vouching and members, 2027-01-09. It was a regression of the fix for hung donors.

**How it showed.** With five members, an election timeout of 1.5 s and checkpoints that took 9 s, a resync never began.

**Cause.** The round of donors outlasted the 20 s for which each kept its finished checkpoint.

**Fix.** A donor keeps it for at least a round. That costs disk for longer only if the election timeout has been raised.

**Test.** The bug's script. It is too slow for `make test`, and there is no quicker one yet.
