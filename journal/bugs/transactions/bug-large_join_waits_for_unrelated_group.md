# A join too large to hold back waited for a group that it did not read

*2027-01-05 · transactions · fixed*

**How it showed.** A `$lookup` within one group, with 200 MB of results and `allowDiskUse: false`, waited for another group's election.

**Cause.** Only a [trial run](bug-join_waits_for_unrelated_group.md) that has ended is known to be fresh, so its results were held back. With no room for them, it waited for all the probes.

**Fix.** It now makes trial runs that throw their results away. If one ends without having raised the time, and all its searches were in groups that have answered, a last run at that time hands its results out as they come.
That run is *confined*: each search is checked against the same answers, and one that could reach any other group fails the cursor with `QueryPlanKilled`. So no answer rests on the two runs being alike (`router/src/read/freshness.rs`).

**Tests.** `and_so_does_one_whose_results_cannot_be_held_back` fails without the fix. `a_join_that_began_without_a_group_reads_nothing_stale_there_if_its_order_changes` fails without the check.
On real processes, two clients joined 120 MB from two documents that 1,592 transactions kept equal, through five elections of a third group. 94 joins ran wholly within those. None was stale, torn or refused.

**Cost.** None while the probes are prompt. Otherwise such a pipeline runs up to three times, once only in part. And there is a new way to fail. If what it joins on depends on the order of unsorted documents, as after a `$limit`,
the last run may need the silent group though the trial did not. That used to wait. It is now started again if no batch has gone out and it writes nothing, and otherwise gets the error.

**What was left.** It still waited beside a stranded prepared write. [That is fixed](bug-large_join_waits_for_a_stranded_write.md), and the last run is now made only while the silent group has no primary.

**Independent check.** By reading; nothing was found. Every stage searches through the one `Reader::open`, which checks, and the cursor keeps the answers for each `getMore`. A later move changes nothing: the time is fixed,
and the check goes by the route under which the groups answered.
