# A retry applied twice, once the group with its receipt was lost

*2027-01-05 · lost-groups · fixed*

**How it showed.** A retryable write without the shard key changed a document in one group, and kept its receipt in another. That one lost all its disks, and its loss was accepted.
A retry changed the document again.

**Cause.** The successor cannot tell a retry from a new write.

**Fix.** The seats can. Before a successor is listed, the highest number that each session had been allowed to commit is copied from the seats that are left to the catalog
(`router/src/transaction/old_numbers.rs`). A write with such a number is answered from its receipt if there is one. Otherwise, if it would need a transaction of the router's own,
it fails with `OutcomeUnknown`, which has no label. That covers a write that searches, and one that may change a shard key. A write that stays in one group has its receipt with its document, and runs as before.

There was a second way. A repeat was prepared in the document's group while the receipt's group, which would have refused it, was lost. It then committed as [any other does](bug-lost_group_aborts_an_acknowledged_transaction.md).
Now the receipt's group votes before the others are sealed.

**Tests.** `a_write_whose_receipt_may_be_lost_is_not_applied_again` and the two after it in `crates/router/tests/router/losses.rs`; and the script, [which now allows that error](../../reviews/changed-tests.md).

**Cost.** A write whose receipt and document are in different groups takes one more round of replication, in any cluster. Accepting a loss reads every seat's rows, and keeps about 20 bytes of each in the catalog.
After it, each router reads those once, when it first needs them, which needs the catalog, and holds about 50 bytes for each session that there was. Not measured.
A write that was waiting for the lost group may get the error though it never ran. `ListClaims` and a collection of the catalog are new, which changes the format.

**Limit.** It rests on a seat that is left having heard the write's claim. That is certain if three seats ruled and one group of several is lost. A write that
[went on without its seats](../retries/bug-retryable_write_takes_a_transactions_number.md) is covered by [a number that stays with its document](bug-unseated_retry_applies_twice_after_a_loss.md).
A retry that meets [another collection under the name](bug-retry_under_a_reused_name_applies_twice_after_a_loss.md) was not covered, so now no write with such a number runs, even one that stays in one group.

## Independent check

The tests fail with the old numbers taken out. The first vote [did harm in any cluster](../operations/bug-first-vote-leaves-the-other-groups-unattended.md), which is fixed.

A write without the shard key that is not retryable could apply twice too: it committed in one group, its router was paused, its range moved, the group was lost, and the successor's refusal was believed.
[The numbers that the other groups have reached](bug-unseated_retry_applies_twice_after_a_loss.md) mend that. `a_search_that_committed_only_in_a_lost_group_is_not_run_again` failed before them.
