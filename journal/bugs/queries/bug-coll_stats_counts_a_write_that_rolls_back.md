# `collStats` counted a write that was then rolled back

*2027-01-05 · queries · fixed*

**How it showed.** With its backups stopped, a primary counted 101,001 documents. After the failover there were 101,000.

**Cause.** A primary's tallies include all that it has staged, and the reply to `Measure` waited for nothing.

**Fix.** It waits for everything staged, and for a check that the primary still leads. The other replies that waited for nothing were
read too. `Usage` has the same tallies and `Survey` shows documents' shard keys, so both now wait. Those left are hints that no answer
rests on: `Pause`, which the handover checks again, `Release`, `Whereabouts`, `TakeIndexTraffic` and `WallClock`.

**Tests.** `a_tally_waits_for_the_writes_that_it_counts`, `a_tally_waits_for_a_check_of_the_lead` and
`usage_and_samples_wait_for_the_writes_that_they_show`, in `crates/shard/tests/shard/uncommitted.rs`.

**Cost.** Each takes up to one replication round longer, and gets no answer from a primary without a majority. Not measured.

**An independent check** tried `collStats` on a million documents, on real processes. It [left out most of an acknowledged commit](bug-coll_stats_counts_part_of_a_commit.md),
and [counted a moving range twice](bug-coll_stats_counts_a_moving_range_twice.md). Both are mended.
