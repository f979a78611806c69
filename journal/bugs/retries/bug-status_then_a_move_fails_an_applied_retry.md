# After a status query and a move, an applied write's retry failed

*2027-01-05 · retries · fixed*

**How it showed.** A retryable write was applied, `transactionStatus` said `committed`, and its range moved. The retry got
`TransactionTooOld`.

**Cause.** The query makes every group that has no record refuse the number. The move brought the receipt to such a group,
which looked at its refusal first.

**Fix.** A refusal no longer bars a retryable write in a group that holds a receipt of one of its statements being applied
(`Session::bars`). Such a receipt proves that the status is `committed`. The refusal stays as that group's vote, so no vote changes,
and the group that applied the statement goes on answering for the status.

**Test.** `a_write_whose_status_was_asked_for_is_still_answered_after_its_range_has_moved` in `router/receipts.rs`.

**Cost.** None expected; not measured.

**An independent check** found, with the simulator's seed 154, that this made `transactionStatus` call an acknowledged write `aborted`. Another group's refusal was passed on
while the write was prepared, and its own group then kept that as its vote. A group now keeps a refusal only if a receipt had lifted it before. The test is
`a_refusal_that_is_passed_on_while_a_write_is_prepared_does_not_hide_its_commit`.

**Another independent check** ran the script, and read the change with partly applied batches, expired receipts and second moves in mind. It found nothing,
and staged nothing more.
