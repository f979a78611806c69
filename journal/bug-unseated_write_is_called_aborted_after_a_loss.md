# A write that went on without its seats is called aborted after a loss (open)

**How it shows.** A retryable write is acknowledged while every other group and the catalog are down. Its own group then loses all its disks, and that loss is accepted.
`transactionStatus` says `aborted`, where the guarantees say `OutcomeUnknown`. The write's document went with the group, so the answer agrees with the data, but not with what its client was told.
[The script](../tests/bugs/unseated_write_is_called_aborted_after_a_loss.py) showed it in 2 of 2 runs, one of them at c43cd52.

**Cause.** Promise 5 has the write [go on without its seats](bug-retryable_write_takes_a_transactions_number.md), so only the lost group knew of its number.

**No fix leaves the other promises whole.** Take two stories, in each of which every group but one is down, and then that one is lost, and the router dies.

1. A write under number N reaches that group. Promise 5 has it acknowledged.
2. A transaction under N is sent, and never arrives. Promise 4 has its status settle, as `aborted`.

All that is left is the same in both, and a status query does not say which kind it asks about. So both are `aborted`, or both are unknown. Telling the seats afterwards does not help, since the router may die first.

**The attempt** was to make both unknown, by treating every bucket as [blind](bug-only_groups_loss_calls_its_commits_aborted.md) after any loss. It is one condition in `record_old_numbers`. In the router's test cluster:

- The write's status became `OutcomeUnknown`, as wanted.
- So did the status and the commit of an ID that the cluster had never heard of, however long after the loss.
- So did the status of a transaction that was open at the loss, and had never asked to commit. `what_may_have_committed_only_in_a_lost_group_is_not_called_aborted` failed for these two.
- Worst, so did transactions that began and aborted *after* the loss, in a group that was never lost: in 1 of 40 sessions with three groups or five, and in 12 of 40 with seven, where none had.
  A seat that is left has a run from before the loss, which shows nothing to be new. Their drivers were told to repeat the commit, where they should run the transaction again.

The last could be mended with more in each seat's row. The second is the price of any fix, and every cluster that has ever lost a group would pay it. The bug takes two outages, the second a total loss,
and its answer agrees with the data. So the attempt was taken out.
