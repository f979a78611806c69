# A lost retryable write was still called committed

*2027-01-10 · retries · fixed*

**Found by** the independent check of statuses, 2027-01-10. A drill had met it 71 times, and had been given an excuse for it.

**How it showed.** One group took an insert after the backup, and its range moved to another, which was lost and restored. The document was gone, and the status was `committed`.

**Cause.** `restore --lost-group` put only transactions in doubt. It assumed that a retryable write's record is lost with its document, but a move leaves the record behind. A batch can span groups, too.

**Fix.** Every commit from between the backup and the loss is marked, of either kind (`router/replays/erasure.rs`). A backup that is taken before the loss is repaired doubts both kinds too. The drill's excuse and the manual's exception are gone.

**Cost.** A ledger does not say which keys a number wrote. So such a write is `OutcomeUnknown` even if its document survived, as a transaction already was, and so is its retry after the restore.

**Test.** `a_repair_marks_the_retryable_writes_from_between_its_backup_and_the_loss`, in `crates/router/tests/router/erasures.rs`.
