# Java's bulk write was acknowledged and lost after a short outage

*2027-01-10 · retries · fixed*

**Found by** the independent check of the drivers, 2027-01-10.

**How it showed.** After the nodes had paused for four seconds, 400 of 17,000 acknowledged inserts were in no group.

**Cause.** Driver 5.15 retries a client `bulkWrite` that never got a connection under the number of its session's previous write. A receipt was found by its number and its statement's place alone, so the old receipts answered the new statements.

**Fix.** [Each receipt keeps a digest of its statement](../../decisions/write-digests.md), and the write's claim keeps one of the whole. A mismatch fails with `OutcomeUnknown`, which no driver retries. That page has the cost.
A new write whose statements are the same as the last one's still cannot be told from a retry.

**What failed.** A new cluster's routers asked for its version once a second, so its first writes had no digests. They now go on asking until they know of a group.

**Tests.** `tests/test_reused_numbers.py`, and `with_no_claim_replica_to_ask_a_receipt_still_answers_only_its_own_statement` in `crates/router/tests/router/numbers.rs`.
