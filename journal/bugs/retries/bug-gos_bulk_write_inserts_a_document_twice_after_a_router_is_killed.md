# Go's bulk write inserted a document twice after a router was killed

*2027-01-10 · retries · fixed*

**Found by** the independent check of the drivers, 2027-01-10.

**How it showed.** In a collection sharded by `_id`, an invoice that was acknowledged once was in two groups, under two `_id`s.

**Cause.** Driver 2.11 makes a new `_id` for the retry of a `Client.BulkWrite`. That sent it to a group with no receipt.

**Fix.** The write's claim has [a digest of its statements](../../decisions/write-digests.md), so the claim replicas refuse the changed copy with `OutcomeUnknown`.
An ordinary claim is not enough: it gives up after half a second, as in the very outages that cause retries, and it lets through a late first copy once the session has gone on.
So a `bulkWrite` that inserts an ObjectId `_id`, in a collection that several groups share by `_id`, claims *exclusively*: it needs three grants, and is refused once overtaken.

**Cost.** Such a command makes one more round of claims, which logs nothing, and waits while three claim replicas are down. Go's retry fails even if its first copy never ran.

**Tests.** `test_a_bulk_write_that_is_given_new_ids_for_its_retry_inserts_once` in `tests/test_reused_numbers.py`, and `an_insert_whose_retry_may_go_elsewhere_waits_for_its_claim_replicas` in `crates/router/tests/router/numbers.rs`.
