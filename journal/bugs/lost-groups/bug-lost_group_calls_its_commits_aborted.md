# A lost group's commits were called aborted

*2027-01-05 · lost-groups · fixed*

**How it showed.** A transaction committed in one group, and its range moved to another. The first lost all its disks, and its loss was accepted. `transactionStatus` then said `aborted`,
though the write was there. A repeated commit would have told its driver to run it again.

**Cause.** Only a transaction's own groups record its commit, and a successor refuses any ID that it does not know.

**Fix.** The catalog has [the numbers that the seats had let commit before the loss](bug-retry_applies_twice_once_its_receipt_is_lost.md). If no group has committed such an ID,
a status query, or a commit that only successors have refused, fails with `OutcomeUnknown`. The status is `committed` if a restored backup says so. It is still `aborted` if it has been called so before,
or if a group that was on its ballot has refused it. Any status query leaves refusals, so those on a ballot have a bit of their own in the ledger, the *veto*.
A router that gives up a commit before sealing it now leaves vetoes in the groups that answer.

**Tests.** `what_may_have_committed_only_in_a_lost_group_is_not_called_aborted` and the one after it in `crates/router/tests/router/losses.rs`; and the script, [which now allows that error](../../reviews/changed-tests.md).

**Cost.** After a loss, an earlier ID that aborted before its commit, and that nobody asked about, is unknown too, unless it was its session's last. A refused commit rewrites its session's row once more in each group.
The ledger's rows have a new field, and `HasVetoed` is new, which changes the format.

**Mended later.** A cluster's only group has every seat, so [no number is left](bug-only_groups_loss_calls_its_commits_aborted.md) if that is lost.
A group whose prepare held only pins or a receipt leaves no veto: [it abstains](../transactions/bug-commit_that_only_pins_outlive_is_called_aborted.md).

## Independent check

Its tests fail with the old numbers taken out. In a cluster that has lost nothing, a veto is only written, and no path reads the catalog for it. [Under load](bug-lost_group_aborts_an_acknowledged_transaction.md) no status was wrong.
The cost is real: about 1% of the acknowledged transactions, and 40% of the aborted ones, had an unknown status afterwards.
