# A commit that only its pins outlived was called aborted

*2027-01-05 · transactions · fixed*

**How it showed.** A transaction read in one group and shared a counter in another, which stored the commit. Its router died before the first had heard. The session went on, and the counter moved to a third group.
The second then lost all its disks, and its loss was accepted. The status was `aborted`, though the increment was there, against P27. An update that changed nothing did as well as a read.

**Cause.** A bereft ballot aborted if no group that was left had a write of it. Their refusals were then taken for proof that it never committed: by a status query, by a repeated commit whose token
named one of them, and by a router that was still waiting for the lost vote.

**Fix.** Those groups *abstain* (`decision_of` in `router/src/transaction/bereft.rs`). They let the prepare go, set a bit in the ledger, and from then on answer a poll with `Vote::Abstained`.
Whoever hears that says `OutcomeUnknown`. The word is in the vote, and not among the vetoes, since a token may name only such a group, and its router need not know of the loss.
To commit it would be wrong, since the lost group's refusal may have been reported. If a group that is left has truly refused it, it is `aborted` as before.

**Tests.** `a_commit_that_only_a_prepare_without_writes_outlives_is_not_called_aborted` in `crates/router/tests/router/losses.rs`, which fails without the fix; the one after it; and [the script](../../../tests/bugs/transactions/commit_that_only_pins_outlive_is_called_aborted.py).

**Cost.** Such a transaction is unknown even if the lost group had never voted. The vote, `DecideWithout` and the ledger's rows change, and so the format. Each of those rows grows by a byte.

## Independent check

Its test fails without the fix. Every reader of a vote was followed for an abstention that only some groups have stored, a second loss, a later number that passes it, a refusal that a move carries on,
and the removal of the group that abstained. All lead to `OutcomeUnknown`. Those were read, and not staged. One way round it was found, and is fixed: [a backup that is taken after the loss](../backups/bug-backup_after_a_loss_calls_a_commit_aborted.md).
