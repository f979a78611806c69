# A node with no primary stayed ready for three election timeouts

*2027-01-09 · replication · fixed*

**Found by** the independent check of operators' commands and files, 2027-01-09.

**How it showed.** With `election_timeout_ms=5000`, a backup whose peers were both dead answered `/ready` with 200 for 15 s. The manual says 3 s.

**Cause.** The limit was counted in election timeouts, so that it would outlast an election.

**Fix.** It is 3 s at any setting. Heartbeats do not slow down with the timeout, so a sound backup never reaches it.

**Cost.** With a timeout of several seconds, backups fail `/ready` during an election. That is true of them, and nothing is restarted for it.

**Test.** `a_long_election_timeout_does_not_keep_a_lone_backup_ready`.
