# A retry repeated an insert whose `_id` was made for an old route

*2027-01-05 · retries · fixed*

**How it showed.** An independent check of [ordinary `_id`s](../queries/bug-wrong_answers_updates-made-id.md) found it; 59a52e3 did not have
it. A router had not heard that a collection was now sharded on `_id`. It took a retryable insert of 20 documents without one, and
a retry through another router made them 35.

**Cause.** The router wrote an `_id` into each document when it first planned it. When the group said that the route was stale, the
documents had `_id`s, and so went straight to their owners. The retry looked for their receipts in the session's receipt group.

**Fix.** A retryable insert's `_id` is made for one plan, and is not kept for the next.

**Test.** `test_a_retry_adds_nothing_though_the_ids_were_made_before_their_router_knew_the_shard_key` in `tests/test_same_answers.py`.

**Cost.** None.

**Another independent check** found that a `Timestamp(0, 0)` was filled in early in the same way. If that field had become the shard key, 30 documents
were stored, and the retry was told that 22 of them were refused. Nothing that a plan fills into a retryable insert is now kept for the next
(`test_a_retry_gets_the_same_answer_though_its_timestamps_were_filled_before_their_router_knew_the_shard_key`).
