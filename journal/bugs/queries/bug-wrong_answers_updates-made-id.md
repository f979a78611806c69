# A server-made `_id` had a random time

*2027-01-05 · queries · fixed*

**How it showed.** A purge of old documents by `_id` deleted new ones that had been inserted without an `_id`.

**Cause.** For a retryable insert the `_id` was derived from the session, so that a retry would reach the same group.

**Fix.** It is always an ordinary ObjectId. If the shard key leaves `_id` out, a retry reaches the same group anyway,
and finds its receipt. If it includes `_id`, the insert runs as a transaction of the router's own, with its receipt in
the session's receipt group, as an upsert without the key does.

**Test.** `test_an_id_that_the_server_makes_has_the_present_time` in `tests/test_same_answers.py`.
`test_a_retry_of_an_insert_without_ids_adds_nothing` guards what the old scheme was for.

**Cost.** In a collection sharded on `_id`, a retryable insert of documents without one takes a transaction for each,
one after another. An ordered batch of 2,000 over three groups took 5.3 s against 1.9 s, in one run on a busy machine
and with a less optimised build. An unordered batch, which went to all groups at once, loses more; that was not
measured. Drivers add an `_id` themselves, except to raw BSON or when told not to.

**An independent check** tried retries through another router after `shardCollection`, moves, drops and failovers, and
8,000 inserts while routers and primaries were killed. It found that [a stale route made a retry insert
again](../retries/bug-retry-repeats-an-insert-whose-id-was-made-early.md), which is mended.
