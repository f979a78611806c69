# A write that went on without its seats can apply twice after a loss (open)

**How it shows.** Retryable writes without the shard key are sent while the catalog and their documents' group are down, and run when those return. The other group then loses all its disks, and its loss is accepted.
Retries changed 18 of 40 documents a second time, against P33. [The script](../tests/bugs/unseated_retry_applies_twice_after_a_loss.py) is the test, and is expected to fail.

**Cause.** [A retry is refused after a loss](bug-retry_applies_twice_once_its_receipt_is_lost.md) only if a seat that is left had heard its claim. These claims reached only the group that was lost, which had the receipts too.

**No fix has been tried.** The document's group could keep the write's number beside its part of the commit, and give that up with the seats' numbers when a loss is accepted.
