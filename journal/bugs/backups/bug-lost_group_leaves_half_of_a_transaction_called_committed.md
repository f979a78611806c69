# A lost group left half of a transaction that was called committed

*2027-01-09 · backups · fixed*

**Found by.** The independent check of backups, 2027-01-09.

**How it showed.** After `--lost-group` the debit was there and the credit was gone, and the status was `committed`.

**Cause.** That restore marked no outcomes, and one group's ledger is enough for `committed`.

**Fix.** Before it inserts anything, it stores the backup's certain outcomes, and marks as erased every other transaction up to its session's loss watermark.
Later ones stay `committed`. Retryable writes are not marked, since they are not atomic, and their receipts must go on answering.

**Cost.** A ledger has one bit for a commit, and no list of groups. So transactions of that time that never touched the lost group become unknown too.
From the loss until the restore, a status is still `committed`.

The runbook's test had asserted the false status, and now asserts `OutcomeUnknown`.

**Test.** `test_only_the_transactions_between_the_backup_and_the_loss_become_unknown` in `tests/test_lost_group_restore.py`, and [the script](../../../tests/bugs/backups/lost_group_leaves_half_of_a_transaction_called_committed.py).
