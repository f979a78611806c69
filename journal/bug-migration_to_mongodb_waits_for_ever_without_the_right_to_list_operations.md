# A migration to MongoDB waited for ever without the right to list operations

**Found by** an independent check of the fixes to migrations, 2027-01-09. No release had it.

**How it showed.** With a target's user that lacks `clusterMonitor`, no run began after one had been stopped.

**Cause.** The wait for a stopped run's connections asked for all users' operations, and took the refusal for a passing fault. The wait for its transactions asked for them too.

**Fix.** Such a user lists its own. A sharded MongoDB shows it nothing of its shards, and the run then fails and names the role.

**Left.** It cannot see a stopped run that had another user. The manual asks for `root`, which can.

**Test.** The script, which `make test` keeps.
