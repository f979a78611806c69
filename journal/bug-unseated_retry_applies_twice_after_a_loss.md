# A write that went on without its seats applied twice after a loss

**How it showed.** Retryable writes without the shard key were sent while the catalog and their documents' group were down, and ran when those returned. The other group then lost all its disks, and its loss was accepted.
Retries changed 18 of 40 documents a second time, against P33.

**Cause.** [A retry was refused after a loss](bug-retry_applies_twice_once_its_receipt_is_lost.md) only if a seat that was left had heard its claim. These claims reached only the group that was lost, which had the receipts too.

**Fix.** The number stays with the document. A group that prepares a write whose receipt is elsewhere makes that number the session's highest (`Sessions::reach`), and a move passes that on as it does a receipt.
Accepting a loss copies each session's highest from the groups that are left to the catalog, beside the seats' numbers. It does so after the write-off, when nothing more can be prepared on the lost vote.

Nothing that acts only at the loss can do it: the groups that were left knew only the router's own ID for the write, so its retry looked like any new write. Nor is it enough to do this only for a write that lacked its seats,
since three seats can be lost together.

**Tests.** `a_write_that_went_on_without_its_seats_is_not_applied_again` in `crates/router/tests/router/losses.rs`, which fails without the fix; and [the script](../tests/bugs/unseated_retry_applies_twice_after_a_loss.py).

**Cost.** A write whose receipt and document are in different groups logs one more row in the document's group, with its prepare. It takes no more messages or rounds. That group then refuses the session's earlier numbers,
as it would after any write of its own. Accepting a loss reads every session's row in every group, and keeps about 20 bytes of each in the catalog. Not measured. `Seal` has a new field and `ListHighest` is new, which changes the format.
