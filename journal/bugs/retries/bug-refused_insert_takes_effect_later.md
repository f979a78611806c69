# A refused retryable insert took effect later, and an applied one was refused

*2027-01-05 · retries · fixed*

**How it showed.** An insert with an array for its shard key was refused in `writeErrors`. After a drop, a late copy of it was
applied. The other way round, an applied insert's retry was refused once its name had been given to a sharded collection.

**Cause.** The router gave that error by itself, and neither left a receipt nor looked for one, although the error depends on
the route.

**Fix.** A retryable statement that the router finds fault with is sent, as `Change::Fail`, to the group that keeps the receipts
of its session's keyless writes. That group stores the error, or answers from the receipt that it has. Such receipts already
follow moves, drops and renames.

**Test.** `a_refusal_that_depends_on_the_shard_key_is_final_and_contradicts_no_receipt` in `router/receipts.rs`.

**Cost.** A new kind of statement in the protocol. Such a refusal now costs a replicated write, shared by a round of them, and
waits if that group has no primary. Not measured.

**An independent check** ran the script, and repeated a `bulkWrite` with such a refusal in it after drops, renames and new shard keys. Those held. It
found one more way for [an applied insert's retry to be refused](bug-retry-repeats-an-insert-whose-id-was-made-early.md), which is fixed.
