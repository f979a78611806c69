# A write that went on without its seats is called aborted after a loss (open)

**How it shows.** A retryable write is acknowledged while every other group and the catalog are down. Its own group then loses all its disks, and that loss is accepted.
`transactionStatus` says `aborted`, where the guarantees say `OutcomeUnknown`. The write's document went with the group, so the answer agrees with the data, but not with what its client was told.
[The script](../tests/bugs/unseated_write_is_called_aborted_after_a_loss.py) showed it in 2 of 2 runs, one of them at c43cd52.

**Cause.** Promise 5 has the write [go on without its seats](bug-retryable_write_takes_a_transactions_number.md), so only the lost group knew of its number.

**No fix was tried.** What is left cannot tell this number from one that was never used. A router could tell the seats afterwards, which narrows it. To close it, every ID that no seat knows to be new would have to be unknown
after any loss, as [it is when most seats are lost](bug-only_groups_loss_calls_its_commits_aborted.md).
