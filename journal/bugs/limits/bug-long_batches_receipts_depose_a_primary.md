# Long batches' receipts deposed a primary

*2027-01-05 · limits · fixed*

**How it showed.** A user with `readWrite` on one database sent 24 retryable batches of 100,000 deletes to a missing collection, and then repeated their first statements on 240 connections.
In 15 s the catalog had 7 elections and the data group 9. [The script](../../../tests/bugs/limits/long_batches_receipts_depose_a_primary.py) shows it. The catalog is in reach since it [keeps such writes' verdicts](../retries/bug-paused_refusal_disagrees_with_a_miss.md).

**Cause.** A primary caches 64 MiB of large sessions. One that has been pushed out is read again with all its receipts, by any request that names it, and that was not counted as effort. So the primary served dozens between two breaks.

**Fix.** Reading a session counts, by its receipts and its bytes (`Sessions::load`), towards the request that caused it. Retiring idle sessions, and adopting or barring a list of them, give way once they have read a turn's worth.
An ordinary session comes to no effort.

**Runs,** all with a load of 60 to 115 on the machine. A first version saw no election twice, and once **two in the catalog**, whose logs were not kept. That version did not count a reading that stopped
at a row on disk. It is counted now, though that has no test and was not shown to be the cause. Three runs since saw no election, and another user's write waited 1.6 to 4 s at most.

**Tests.** `repeats_whose_sessions_have_many_receipts_to_read_are_served_one_at_a_time` and the two after it, in `shard/effort.rs`. Each fails without the fix.

**Cost.** Such requests wait in the backlog, as costly queries do. No format changes.

**Since then** a repeat [reads only its own row of receipts](../../decisions/receipts-on-demand.md).

## Independent check

**Verdict: the fix is safe, and holds for what it covers.** Its three tests fail when reading a session counts for nothing.

- **A list that is half done.** Each session is done whole in one turn, adopting and barring can be repeated, and the one reply waits for every entry. Half a list is no more than a shorter page.
  `a_list_that_is_half_done_is_finished_by_its_repeats_and_answered_only_when_durable` stages a second copy and a failover, for both requests.
- **Starving,** by reading. Every turn does at least one session. A batch's own turn is measured from after its session is read, so it always runs statements. A sweep that falls behind is hurried.
- **Sixteen batches of 100,000 at once** are no livelock, and the slowness is not new. None had ended after 75 s on either build, but the count of statements rose in every 8 s: to 1,481,498 of 1,600,000 on c43cd52,
  and to 1,245,176 with the fix. There was no election, and another user's write took 0.5 s and 1.1 s at most. Those are single runs of differently optimised builds, on a crowded machine, and neither was followed to its end.
- **Status queries and transactions,** by reading only, read one session each, and `Shard::run` counts that.
- **Ways round it.** Large documents in receipts found two, which deposed a primary with the fix in: [a listing of sessions](bug-large_receipts_depose_a_primary.md), and [a move's parcel](bug-parcel_of_sessions_deposes_a_primary.md).
- **A closed group's ledger** read up to 500 such sessions for one page. A page now ends after a turn's worth. `a_closed_groups_ledger_has_one_such_session_to_a_page` fails without that. It was not staged on a cluster.
  A second independent check found it safe, and saw that test fail without it. By reading, a page always takes its first row and ends at one that it has not taken, and the router goes on after an empty page.
  A session that retires between pages moves to a row that is listed later. The router's tests of removals pass with one row to a page.
- The two elections under the first version remain unexplained.
