# An independent check of reservations, anchors and freshness without the probe

*2027-01-08 · transactions · record*

The check read [reservations](../decisions/reservations.md), [anchors](../decisions/anchors.md) and [freshness](../decisions/freshness-from-touched-groups.md), judged the tests that they changed,
and staged stories in the router's test cluster. Nothing here ran on real processes or under load. Each fix's test was seen to fail without it.

## The fault tests

Both claims may be off by default.

- `a_commit_that_waits_for_its_claim_replicas_gives_up_its_locks` demands the mechanism: that the commit is not done. Its twin has the same steps and the same 60 ms, with an anchor and without. The first statement's new wait has a test too.
- The router's tests, less `orders`, were run once with every session reserving before its first write, which then made no claim. 682 passed and six failed.
  Two count or time requests. `nor_is_one_that_was_first_applied_by_a_late_retry` stopped at a precondition, since the trial's extra claim doubles its wait.
- The other three are the tests of a misused number in `reruns.rs`, among them `a_retryable_write_waits_for_claim_replicas_…`. **They pass by default only because a session's first writes claim.**
  They demand only the refusal that has been given up. A twin now pins it for a later write, with `claims_always`.
- No other test was weakened.

Two things were given up beyond the plan. A stray statement's refusal needs its anchor's group, or every group. And a dead router's reservation stays wide until its session passes it, however much later a group is lost.

## What broke

| | Story | What happened | Fix |
|---|---|---|---|
| 1 | Three groups of five are lost. | In 12 sessions of 60, **an acknowledged write's retry ran again**. Only those three claim replicas had been asked. | A write's claim goes to all five. That is two more requests for a session's first two writes, and for each renewal. |
| 2 | A session has written through a router that dies. Its transaction aborts through another, and a group is lost. | The status was `OutcomeUnknown`, since the wide reservation covered the number. A session's writes go through every router, so that was most sessions. | A number that a claim replica shows to be a transaction's was no write's. |
| 3 | Long after a loss, a router stops while the claim replicas are silent, so it reports its reservations' ends to the catalog. | Their numbers became old, and the retry of a write that had never run got `OutcomeUnknown`. | A report only narrows what a loss found open. |
| 4 | A session keeps straying. | Each report of a refusal was a new document in the catalog, for good: up to four a second from each router. Every router reads them all after a loss. | One number for each session, beside its fences. It costs a write for each session in a report. |

The fourth fix made the expected failure `nor_does_an_id_that_only_lost_claim_replicas_had_heard_of_begin_again` pass, as its report now outran the restart. The bug is still open, so the test now loses that report.

## What held

- `late_answers.rs` runs 21 statements after five changes, first or later, with reads that lock or not, and with a global index and a location hint. The change is dated 50 minutes above the snapshot, by its own group or by an undecided commit.
  Each gives the answer and leaves the data that it does with right clocks, or is run again. It fails without any one of `CheckReadsAreCurrent`, `CheckMissesAreCurrent` and `CheckLockedAreAll`.
- An anchor that changed nothing still answers for its commit. A lost anchor's commit is not run again after an earlier loss, or a move of its claim replicas.
- A router that slept through a loss neither commits a refused transaction nor runs a reserved write again.
- A wrong guess: that a page would be shown unchecked if its group was removed before answering the probe. The story passed as the code stood.

## Left

- A claim replica knows only its session's latest transaction, so under a dead router's reservation the earlier aborted ones are still unknown.
- A transaction's claim still went to three. If just those were lost, nothing was left of it, which widened [two known issues](../../docs/known-issues.md). It has since gone back to all five, for two more requests in each transaction.
- A session's ended reservations stay in its claim replicas for good, up to 128 in each. A session that writes through more than 128 routers gets one that nobody can narrow.
- The test cluster has no backups. A backup's confirmation, deposed primaries, replaced machines, views, twins and workers' pages were only read.
