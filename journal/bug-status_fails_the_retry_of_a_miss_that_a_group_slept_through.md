# A status query fails the retry of a miss that a group slept through (open)

**How it shows.** A retryable update in a missing collection matches nothing while one group elects. After the election its status is `committed`, and a retry then gets `TransactionTooOld`.
Nothing is written, and the status never changes. [The script](../tests/bugs/status_fails_the_retry_of_a_miss_that_a_group_slept_through.py) is the test, and is expected to fail. By reading, the same follows if the first copy's router dies while it stores the miss.

**Cause.** That group has no record of the miss, so the query makes it refuse the number. A write to a missing collection needs every group that answers.

**What was considered.** No fix has been written.

- The router could repeat a miss that the name's listed groups have, [as it does a real collection's receipt](bug-status_then_a_drop_fails_an_applied_retry.md). But a miss may be outranked in a collection that was made and dropped
  after the entry was read, so the entry would have to be read again.
- It could go round a group that refuses, as it does round a silent one. But a group also refuses a number that its session has passed, and such a copy should not be answered.
