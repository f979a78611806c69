# A backup from between a loss and its repair called half of a transaction committed

*2027-01-09 · backups · fixed*

**Found by** the independent check of the fixes to statuses and tools, 2027-01-09, as a lead.

**How it showed.** After that backup was restored, one of a transaction's two writes was there, and its status was `committed`.

**Cause.** A backup was certain of whatever any group had committed. The group that was left had.

**Fix.** While any lost range is on record as not repaired, transactions from before a loss are listed only as possible. So are all that earlier restores had brought.

**Cost.** A ledger does not say which groups a transaction wrote to, so whole ones are unknown too, as after a repair. In a cluster that has had a loss, each page of the listing reads the catalog once more. Backups by 0.3.0 are as they were.

**Tests.** The script of this name, and `nor_is_it_certain_of_a_transaction_that_a_loss_has_halved`.
