# What a status costs a large cluster

*2027-01-08 · transactions · current*

**Problem.** A status without its token polled every group. Each that had not committed the ID logged a refusal, and kept a row for that session for good, even if the answer was `committed`.

**Chosen.** It first looks for a commit in ways that store nothing (`router/src/commit/commit_search.rs`). The claim replicas name the [anchor](anchors.md) of a session's latest transaction, which is the one that an application
in doubt asks about. For any other number every group is asked, but only to look. If that finds nothing within 100 ms, the ID is settled as before. Finding nothing proves nothing, so no promise rests on it.

| Status, on sixty groups | Before: requests, and groups that store a refusal | After |
|---|--:|--:|
| A session's latest commit, over three groups | 60, 57 | 6, 0 |
| An older commit | 60, 57 | 65, 0 |
| An abort | 60, 60 | 66 if it had an anchor and otherwise 125, 60 |

`costs.rs`, among the router's tests, counts the first two. The last row is arithmetic.

## What cannot be bounded

Each of these was only reasoned through. All founder on one promise: a retryable write needs no group but its own, so that group must know by itself whether it may run.

| Cost | The obvious bound | Why not |
|---|---|---|
| `aborted` needs every group | Fence the ID in its five claim replicas | The ID may be a write's that is still on its way. That goes on without claim replicas, so the answer would change. Even if they have seen a transaction use the number, a write under a reservation can too. |
| An older commit asks every group | Keep every number's anchor | Five rows for each transaction, for good, to save reads that hardly anyone makes. |
| An idle session's last write is [barred in every group](../bugs/retries/bug-expired_sessions_slow_every_move.md), at a row each | Bar it in its claim replicas | A frozen client's retry would apply twice if its range had moved and three of those were down. |
| | Pass it on only when a range moves | That is how it was, and every move then carried every session that its donor had ever seen. |

The commits themselves cost a bit in the groups that they wrote to, and nothing elsewhere.
