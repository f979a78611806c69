# A refused insert evicted from a capped collection

*2027-01-09 · storage · fixed*

Found by the independent check of promises, 2027-01-09.

A large insert evicted thousands of documents, and was then refused as a duplicate.

**Cause.** It made its room first, a slice at a time, and was checked afresh after each.

**Fix.** One step plans the insert and a slice of evictions, and stages both or neither. If that is too little room, the rest is made after the insert and its receipt, and before the reply.
A repeat that finds the receipt goes on with it, so an election does not leave it undone.

**Rejected, by reading.** All the evictions in one step would hold the primary for seconds. A transaction cannot be so large. Locking the `_id` would not help an insert whose primary and router both die.

**Cost.** While a large insert runs, a reader may find more than the cap. If its primary and its router both die and no client retries, that lasts until the next insert.

**Tests.** `an_insert_that_is_refused_has_evicted_nothing`, and the one after it, in `crates/shard/tests/shard/capped.rs`.
