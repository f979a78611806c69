# A transaction that was reported aborted committed in a lost group's successor

*2027-01-05 · transactions · fixed*

**How it showed.** To an independent check of where transactions meet `addShard`. A transaction that had only read was reported aborted. A group was then lost and
formed again, and while its `addShard` with `acceptDataLoss` was still running, the transaction wrote there and committed.

**Cause.** A group is given the fences after it is listed. A new one owns nothing until then, but a successor serves its predecessor's ranges at once.

**Fix.** While a router has a successor listed as joining, it reads the ID's fence in the catalog before it seals a client's transaction there (`check_groups` in
`transaction/commit.rs`). It learns of the successor and of its joining from one entry, so it cannot reach the one without knowing the other.

**Test.** `a_transaction_that_was_reported_aborted_does_not_commit_in_a_successor_that_is_joining`, in `crates/router/tests/router/foundings.rs`, fails without it.

**Cost.** Until a router has heard that the successor has joined, each commit there takes two reads of the catalog, and aborts if that is out of reach.

## Independent check

It found three more ways in which `aborted` became `committed`, and all are mended.

- **A retryable write** was not checked, whether it went to the successor or only kept its receipt there. Now both are, at the same cost.
- **A request that had waited for the lost group** went on to the successor unchecked. Now no write or seal does (`Links::note_listing`). A write is checked and sent again, and the group is polled in place of a seal.
- **A status that was asked across the loss** polled the lost group, and wrote its fence after the successor had been given the others. Now it polls any group whose founding has changed meanwhile.

The tests are `a_write_that_was_reported_aborted_is_not_applied_in_a_successor_that_is_joining` and `a_status_that_is_asked_across_a_loss_binds_the_successor_too`. Both failed before.

A second check, by reading only, found nothing. A seal that waits for a first voter can reach a successor unchecked, but that has no statements of it, and so can prepare no write.
