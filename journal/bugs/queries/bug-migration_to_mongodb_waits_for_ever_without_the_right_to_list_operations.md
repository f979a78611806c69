# A migration to MongoDB does not resume without the right to list operations

*2027-01-09 · queries · fixed*

**Found by** an independent check of the fixes to migrations, 2027-01-09. No release had it. It no longer hangs, but is still open.

**How it showed.** With a lone MongoDB whose user lacks `clusterMonitor`, every run after the first waited for ever. The manual asks for `root`, as did that of 0.3.0.

**Cause.** The wait for a stopped run's connections lists all users' operations, and took the refusal for a passing fault.

**What was fixed.** The run now exits 1, and names the role.

**What failed.** Listing only the user's own operations passed the script. But MongoDB 8.3 then shows no idle connection, not even the user's own, so the run would not have waited for a late change.

**Left to try.** Note a lone server only while a batch is being written, and not throughout. A run that was stopped while idle would then need no such right.

**Test.** The script, as an expected failure.
