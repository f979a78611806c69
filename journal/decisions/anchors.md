# Anchors: a commit that waits only for its own groups

*2027-01-08 · transactions · current*

**Problem.** A transaction [claimed its ID twice](one-fate.md): before its first statement, and again before its prepares, with its locks held. So a move waited for four replicated rounds, and a busy document for three.

**Chosen.** The first claim goes beside the first statement, whose reply waits for it. The first group that is written to is named in that claim as the *anchor*, or in a second that nobody waits for.
If three claim replicas hold it and it votes, the commit makes no claim. A rival stops the transaction by having the anchor refuse it. Otherwise the commit claims as before, as it always does with `claims_always=true`.

| Option | Why not |
|---|---|
| The claim to commit, beside the prepares | As fast, but a poller that finds every vote must learn the claim's fate. The claim replicas may be split, or have gone on to the next number, so that needs ballots. Reasoned, not built. |
| No anchor: a rival fences the ID in every group | Any election would hold up every refusal. A rival does this only if the session's next number has overwritten the anchor. |

With two rounds the anchor needs no veto elsewhere: if it is lost with its refusal, nobody has pre-committed.

## What each step gains

Five groups on an idle machine with 32 AMD EPYC cores, by `make quick`, through the Go driver, for 3 s on 5,000 documents. Each cell is the median of three alternate runs. None had a failure or a wrong answer.
Two builds were each run with and without `claims_always`. All of them ask three claim replicas first, which was not measured alone, and all still probe every group's freshness.

| | Median write at 2,000/s, ms | Median move, and p99 | Flat out: writes/s | Per CPU-second | `hot` | `contended` |
|---|--:|--:|--:|--:|--:|--:|
| Every claim | 4.13 | 12.7, 18.6 | 9,850 | 1,075 | | |
| Only the claim beside the first statement | 4.10 | 12.2, 17.0 | 9,648 | 1,049 | | |
| Only [reservations](reservations.md) | 2.00 | 11.6, 16.8 | 11,924 | 1,259 | 3,484 | 172 |
| Both, and anchors | 1.92 | 9.4, 14.0 | 12,195 | 1,289 | 3,846 | 212 |

The second row's gain is inside the first's range. It was guessed to be a whole round, but the reply still waits for the claim, so only the statement's own time is hidden.
`59a52e3`, in a build with a branch profile, passed 8,857 and 345. It was not run beside these, and they do not reach it.

A test counts the requests at 5, 60 and 300 groups: 1 for a write, and 11 for a move over two groups, or 14 if it reads first. It leaves out reads and freshness probes.

## Two rounds against one

`waybill-sim --busy-item 189,450`, with round trips of 1 ms, one run each.

| | p50 and p99 at 189 moves/s, ms | Passes, of 450 |
|---|--:|--:|
| Two claims, two rounds | 24.8, 133.5 | 257 |
| An anchor, two rounds | 17.2, 82.5 | 324 |
| An anchor, one round | 12.6, 37.9 | 418 |

The rival is the commit "router: try a commit of one round", which the next removes. It was measured by switching off `Rule::PrecommitCommit`, which does the same. Its figures flatter it, since nothing tells the earlier voters the commit time.
It cannot ship: [a lost refusal copies a document](ratify-every-commit.md).

**Handing a document on sooner** was not built. The idea was to release it when the pre-commit arrives, and hold back the next holder's vote. But a holder that needs it alone *reads* it, and its client would have seen a commit
that the loss of that one group could still abort, which the guarantees forbid. To hold back that reply gives up the gain. An increment, which is shown nothing, [already follows a prepared write](busiest-item.md), and [now votes sooner](handing-on-sooner.md).

## After a loss

An anchored ID may have committed though no claim replica says so. If its anchor is left, the acceptance looks there. If not, it counts as old until its router reports that it never prepared it.

Three mistakes, each found by a test:

- The acceptance first *polled* the anchors, and five tests that hold up polls hung. It now only looks, after the write-off has aborted whatever was open.
- The claim's replies used to bring news of an epoch before the snapshot was taken. Without that, four tests got `SnapshotUnavailable`. A snapshot that is still unused now takes the present epoch.
- A first statement that waited for stranded claim replicas was wounded, but its router did not know which groups to release.

## Tests

One fault test changed. `a_commit_that_waits_for_its_claim_replicas_gives_up_its_locks` now sets `claims_always`, since by default that commit does not wait. Its twin,
`a_commit_whose_claim_replicas_are_down_does_not_wait_or_else_gives_up_its_locks`, has the same steps and limits, with an anchor and without. `a_first_statement_that_waits_for_its_claim_replicas_gives_up_its_locks` covers the new wait.
The tests' client now begins a statement as `wire` does, beside its claim.

The simulator's strays catch `PollAnchors`, and still catch both claims. The other four rules have stories in `crates/router/tests/router/anchors.rs`.
The model `anchors` holds in 38,334 states, and breaks without any of its five rules. It has one attempt and no loss.

The new timing made two of the simulator's seeds fail.

- **80000007** met an older bug. If one of several documents that changed their shard keys could not arrive, as on a full disk, the router took its route for stale, and gave `InternalError` in place of that error. It is fixed in `write/rekey.rs`.
- **250000026** was the test's own fault. Every lease had expired in time. But with pages of two documents, the audit's one `getMore` took longer than its client's second, at every try. The audit now reads the same cursor in batches of 100.
  Its limits, its assertions and the leases' workload are as they were. [An independent check](../reviews/check-of-workers-and-the-direct-log.md) found the fault in the workers, and undid that change.
