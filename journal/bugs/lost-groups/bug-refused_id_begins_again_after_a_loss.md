# An ID that was called aborted begins again after a loss

*2027-01-08 · lost-groups · partly fixed*

**How it shows.** A router refuses a later statement with `TransientTransactionError`. Every claim replica that heard of that is then lost, as with a cluster's only group.
The first statement arrives afterwards, the empty successors grant it, and it commits. An ID that its own router had aborted came back in the same way, by a second copy of its first statement.

**Fix.** There are two parts, each with a story in `crates/router/tests/router/compound_losses.rs`.

| What is left | What stops it | Cost |
|---|---|---|
| The router that refused it as a rival | It reports the ID to the catalog at once, and nobody waits. A report that comes after the loss raises a counter, which routers read each second. | About 20 bytes of the catalog for each such refusal, for good. They are rare: a router's restart, or an abort through another router. |
| The router that ran and aborted it | It reports each session's latest abort once it sees a group formed again, or an epoch end. | None until then. Reporting every abort would put the catalog on the path of every write conflict. |

Reports are kept apart from the numbers that the acceptance finds in the claim replicas. Those also say which numbers are new, so a refusal long after the loss would have made that session's statuses unknown.

**Tried, and dropped.** In a bucket that had lost three claim replicas, a first statement whose `$clusterTime` was beneath the epoch was refused. That needs no router to be left.
But a new transaction from a client that has not yet heard of the epoch carries the same time, and three fault tests, which want that one served, failed.

**What is left.** The router that called it aborted has died, has forgotten the idle session, or is still cut off.
[Nothing that is left differs](../../reviews/check-of-two-rounds-and-epochs.md#why-a-refused-id-can-still-commit) from a new ID.
