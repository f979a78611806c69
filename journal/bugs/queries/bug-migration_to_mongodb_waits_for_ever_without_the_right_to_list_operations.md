# A migration to MongoDB does not resume without the right to list operations

*2027-01-09 · queries · fixed*

**Found by** an independent check of the fixes to migrations, 2027-01-09. No release had it.

**How it showed.** With a lone MongoDB whose user lacks `clusterMonitor`, every run after the first waited for ever. The manual asks for `root`, as did that of 0.3.0.

**Cause.** The wait for a stopped run's connections lists all users' operations, and took the refusal for a passing fault.

**What was fixed.** A run that ends, or gets SIGINT or SIGTERM, waits up to three seconds for its changes to be answered, and then removes its note. The next has nothing to ask.
After SIGKILL or an unanswered change it still needs the right, and exits 1 naming the role: nothing else shows that a connection has closed.

**What failed.** Listing only the user's own operations passed the script. But MongoDB 8.3 then shows no idle connection, not even the user's own, so the run would not have waited for a late change.

Noting a lone server only while a batch is being written was not kept either. A busy run is nearly always in a batch, and one that is frozen while idle would not be waited for.

**Test.** The script, and `test_a_migration_that_is_asked_to_stop_leaves_nothing_to_wait_for`.
