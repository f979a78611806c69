# An open transaction passed `prepareUnique`

*2027-01-09 · indexes · fixed*

Found by the independent check of definitions, 2027-01-09.

A transaction that had written before the `collMod` committed a duplicate after it.

**Cause.** Its key was planned with no lock, and nothing checked it again.

**Fix.** A group aborts a collection's open writers when an index begins to refuse duplicates. A prepared one cannot be aborted, so the group answers the `collMod` only once that is decided. The cost is those reruns, and that wait.

**Tests.** `test_a_transaction_from_before_prepare_unique_must_run_again` in `tests/test_unique_conversion.py`, and the prepared case in `crates/shard/tests/shard/definitions.rs`.
