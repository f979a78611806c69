# An ID that was called aborted begins again after a loss

*2027-01-08 · lost-groups · partly fixed*

**How it shows.** A router refuses a later statement with `TransientTransactionError`. Every claim replica that heard of that is then lost, as with a cluster's only group.
The first statement arrives afterwards, the empty successors grant it, and it commits. An ID that its own router had aborted came back in the same way, by a second copy of its first statement.

**Fix.** There are three parts, each with a story in `crates/router/tests/router/compound_losses.rs`.

| What is left | What stops it | Cost |
|---|---|---|
| The router that refused it as a rival | It reports the ID to the catalog at once, and nobody waits. A report that comes after the loss raises a counter, which routers read each second. | About 20 bytes of the catalog for each such refusal, for good. They are rare: a router's restart, or an abort through another router. |
| The router that ran and aborted it | It reports each session's latest abort once it sees a group formed again, or an epoch end. | None until then. Reporting every abort would put the catalog on the path of every write conflict. |
| Only the late statement itself (2027-01-10) | In a bucket that has lost three claim replicas, a first statement whose `$clusterTime` is beneath the epoch is aborted once its ID is won. | One rerun for each client that has had no reply since the loss. |

Reports are kept apart from the numbers that the acceptance finds in the claim replicas. Those also say which numbers are new, so a refusal long after the loss would have made that session's statuses unknown.

**The third part was dropped once, and then built.** A new transaction from a client that has not yet heard of the epoch carries the same time, and fault tests that wanted it served failed.
But the loss has already made every open transaction run again, so programs must cope with that error there. Two tests now send their first statement with a time from after the loss, which is their story.

| Choice | Why |
|---|---|
| Only where three claim replicas were lost | Otherwise one that is left has every refusal, and the acceptance records it. |
| Even if every router has reported | A router forgets an idle session's abort, and one that stops in good order reports none. |
| After the claim, and not before | `TransientTransactionError` may be said only of an ID that this router has won. The claim also keeps a later copy out, whatever its time. |
| No pass for a session's next number | That may be as late as the first. The rerun is served because the refusal's reply carries a time of the new epoch. |
| A client that sends no `$clusterTime` is judged by its connection's last reply | The refusal is such a reply. One that has had no reply at all is served, or it could be refused on every new connection. |

**What is left.** The client sends the ID again after it has heard of the loss, which no stock driver does, and the router that called it aborted has died, has forgotten the idle session, or is still cut off.
[Nothing that is left differs](../../reviews/check-of-two-rounds-and-epochs.md#why-a-refused-id-can-still-commit) from a new ID.
