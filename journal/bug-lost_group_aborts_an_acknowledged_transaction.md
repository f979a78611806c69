# Accepting one group's loss aborted an acknowledged transaction in another

**How it showed.** A commit across two groups was acknowledged. Its router died before the first group had stored the decision, and the second lost all three
disks. Once that loss was accepted, the transaction was aborted in the first group too, which had lost nothing. It showed in 7 of 7 runs, one of them at 8d0580a.

**Cause.** The votes are the only record of the decision. The successor has none of its predecessor's, and so refused when it was polled.

**Fix.** A prepare in the groups that are left does not say whether the lost vote was yes or no, so one of the two has to leave a trace before a client hears of it.
A trace of each commit would take a third round of replication. Refusals are rare, so they leave it.

- Nobody is told of an abort until every group on the ballot has refused (`spread_refusal` in `router/src/transaction/settle.rs`). So a transaction that is
  still prepared in all the groups that are left has not been called aborted, and it commits there (`transaction/bereft.rs`).
- Before a successor is listed, every other group *writes off* the lost one (`shard/src/losses.rs`). It aborts its open transactions, and logs that the prepared ones which name
  that group are *bereft*. Those take no ordinary decision any more, since a paused router may hold the lost vote, and would reach only some groups in time.
- The commit time is the latest of the prepare times that are left, so it is no later than the one that was acknowledged. But a group that has elected since
  gives the start of its term: an earlier primary may have heard the true time, and let reads pass beneath it.
- A commit that is repeated on another router waits for all the groups in its recovery token. That lacks a group whose statement was never answered. Then one of the token's
  groups votes before the others are sealed. And if the token names only successors, every group is asked.
- If none of the groups that are left has a write of it, it aborts, as one that ran only in the lost group is forgotten.

**Tests.** `crates/router/tests/router/losses.rs`, in which each test fails without one of these rules; the model `loss`; and the script.

**Cost.** A commit that a group refuses is reported one round of replication later, and waits for an election in any of its own groups. So does an abort or a repeated commit on another router.
Commits that succeed pay nothing. Not measured. Accepting a loss aborts every open transaction once, and needs every other group to answer, unless that has been formed again too.
Three requests, a reply, a vote and a row are new, which changes the format.

**Limits.** What the lost group knew stays lost.

- A transaction that it had refused, unknown to anyone else, commits in the others. Its client has been told nothing, or that the outcome is unknown. That looks like a commit whose
  other part went with the disks, even if the keys of that part had moved to another group in the meantime.
- A read at a time between the true commit time and the start of such a term sees none of the transaction.
- A client that repeats its commit must bring the recovery token that it brought at first, or a later one, or none. Drivers do.
