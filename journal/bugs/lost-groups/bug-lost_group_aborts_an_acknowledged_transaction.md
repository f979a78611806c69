# Accepting one group's loss aborted an acknowledged transaction in another

*2027-01-05 · lost-groups · fixed*

**How it showed.** A commit across two groups was acknowledged. Its router died before the first group had stored the decision, and the second lost all three
disks. Once that loss was accepted, the transaction was aborted in the first group too, which had lost nothing. It showed in 7 of 7 runs, one of them at 8d0580a.

**Cause.** The votes are the only record of the decision. The successor has none of its predecessor's, and so refused when it was polled.

**Fix.** A prepare in the groups that are left does not say whether the lost vote was yes or no, so one of the two has to leave a trace before a client hears of it.
A trace of each commit would take a third round of replication. Refusals are rare, so they leave it.

- Nobody is told of an abort until every group on the ballot has refused (`spread_refusal` in `router/src/transaction/settle.rs`). So a transaction that is
  still prepared in all the groups that are left has not been called aborted, and it commits there (`transaction/bereft.rs`).
- Before a successor is listed, every other group *writes off* the lost one (`shard/src/losses.rs`). It aborts its open transactions, and logs that the prepared ones which name
  that group are *bereft*. Those take no ordinary decision any more, since a paused router may hold the lost vote, and would reach only some groups in time.
- The commit time is the latest of the times at which the groups that are left learnt of the loss, unless they had heard the true one. An earlier primary may have heard that, and let reads pass beneath it,
  and the lost group may have [answered reads before it voted](bug-read-sees-half-across-a-loss.md). That may be later than the acknowledgement,
  so a read of those collections at a time between the prepare and the chosen time fails with `SnapshotUnavailable`.
- A commit that is repeated on another router waits for all the groups in its recovery token. That lacks a group whose statement was never answered. Then one of the token's
  groups votes before the others are sealed. And if the token names only successors, every group is asked.
- If none of the groups that are left has a write of it, they let it go, and [its outcome is unknown](../transactions/bug-commit_that_only_pins_outlive_is_called_aborted.md).

**Tests.** `crates/router/tests/router/losses.rs`, in which each test fails without one of these rules; the model `loss`; and the script.

**Cost.** A commit that a group refuses is reported one round of replication later, and waits for an election in any of its own groups. So does an abort or a repeated commit on another router.
Commits that succeed pay nothing. Not measured. Accepting a loss aborts every open transaction once, and needs every other group to answer, unless that has been formed again too.
Three requests, a reply, a vote and a row are new, which changes the format.

**Limits.** What the lost group knew stays lost.

- A transaction that it had refused, unknown to anyone else, commits in the others. Its client has been told nothing, or that the outcome is unknown. That looks like a commit whose
  other part went with the disks, unless the keys of that part had moved to another group in the meantime. [Then it aborts](bug-lost_refusal_commits_half_of_a_transaction.md), as does a change of shard key.
  If a later transaction wrote the same document there, and wrote elsewhere too, a client can tell. That is [an open bug](bug-lost_refusal_copies_a_document.md).
- A client that repeats its commit must bring the recovery token that it brought at first, or a later one, or none. Drivers do.

## Independent check

**With no group lost** it found nothing. An abort is sent only after a refusal, and names its attempt, so it cannot touch another's commit, and a late copy finds nothing to undo. A commit that has begun is
logged before its time is given as a vote. `shared_increments_have_one_fate_and_one_time_wherever_a_group_is_lost` mixes refusals, elections, lost decisions and a paused router, with and without a loss. It passed 3,000 seeds, and keeps 60.

**Mended.** After an election, a snapshot read at a time after the acknowledgement saw none of the transaction, in groups that had lost nothing. It now fails (`Losses::is_uncertain`), and a plain read starts again.
`no_read_after_the_acknowledgement_misses_the_transaction` failed before. The losses' row has a new field. An abort that was reported by an early token, and then committed, was also staged; the rule above for such tokens mends it.

**Found.** Each takes the loss of all of a group's disks, and a wrong answer follows about data that is left.

- [Half of a transaction](../../../tests/bugs/lost-groups/lost_refusal_commits_half_of_a_transaction.py), if a move had aborted it in the lost group. **This fix brought it.** It is [fixed](bug-lost_refusal_commits_half_of_a_transaction.md).
- [A retry applies twice](../../../tests/bugs/lost-groups/retry_applies_twice_once_its_receipt_is_lost.py), if only the lost group had its receipt. It is [fixed](bug-retry_applies_twice_once_its_receipt_is_lost.md).
- [A commit that only the lost group knew of reads `aborted`](../../../tests/bugs/lost-groups/lost_group_calls_its_commits_aborted.py), even if its writes had moved. It is [fixed](bug-lost_group_calls_its_commits_aborted.md).

**Mended later.** With an early token, an abort that was reported could still commit in a third group, if the token's groups and the one that refused were all lost before it heard. Now the group that voted first
is the last to be told (`Ballot::aborts_last`), so such an abort takes one more round, and holds that group's locks through an election in the others. `an_abort_that_an_early_token_finds_has_reached_the_groups_that_it_lacks` failed before.

**Mended last.** Once a group on the ballot had been a successor, however long before, `spread_refusal` took [another use of the same number](../retries/bug-retryable_write_takes_a_transactions_number.md) for this attempt's commit,
and acknowledged a transaction that had aborted. Its coordinator now does so only if it has heard of a loss since the seals. `another_use_of_its_number_is_not_taken_for_a_transactions_commit` failed before.
A repeat on another router still speaks of the ID, as in any cluster.
An independent check saw that test fail without the fix, and broke it: the loss of any group during the commit counted, though the transaction had never touched it. Now only a loss of one on the ballot does
(`Foundings::has_successor_since`). `nor_is_it_because_some_other_group_is_lost_during_the_commit` failed before. A further check read that change for a commit that it could call aborted, and found none:
a successor that was known before the seals was sent them itself. But another use of the number [was still taken for a commit](../transactions/bug-commit_is_acknowledged_for_a_write_that_took_its_number.md) in other ways, with a loss or without, until a later fix.

**The refusal of uncertain reads** was read by another check, against moves and renames after the commit, a guessed time on either side of the true one, and kept pages. It found nothing: every page goes through `read_at`, and an earlier time goes to the donor.

**Under load.** Six times, 48 clients committed across three groups while one group lost its disks, and a router and another group's primary were killed. Of 4,613 acknowledged commits none was missing from the groups that were left,
none of the 1,479 that were called aborted was there, and each of the 22 unknown ones had the status that its writes showed. A chaos run with no loss (seed 4812, 29 faults, 61,579 operations) had no violation.

**Under load again,** with musters, old numbers and vetoes. Fourteen times, one group of four lost its disks while ranges moved in and out of it, a router was killed or paused, and another primary was killed as the loss was accepted.
36 clients sent transactions with early, late and no tokens, shared counters, writes without the shard key and changes of it. Every commit and retryable write was then repeated. Among about 56,000 transactions none had two fates,
none was half there, and none that was acknowledged was missing from a range that was left. No write applied twice. Two runs with failovers and pauses but no loss had no violation either.
Three of the fourteen, and one of the two, had the fixes for lapsed locks, first votes and unseated retries. `aborts_last` was read against elections and late seals, and its test fails without it.

## Replaced

Commits now [leave the trace](../../decisions/ratify-every-commit.md), and refusals do not. The write-off is as above.
