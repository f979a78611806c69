# After a failover, the lag was the whole log

*2027-01-10 · operations · fixed*

**Found by** an independent check. A new primary gave its lag as 4,008 entries, where its dead predecessor lacked 3.

**Cause.** A primary has matched nothing with a member that has been silent since the election.

**Fix.** Each member remembers the most that heartbeats have said every member holds, and a primary reports that for a silent one. After a restart it has only the start of its own log to go by. Nothing but the report uses the figure.

**Test.** `a_member_that_died_before_an_election_lags_only_by_what_it_missed` (replica).
