# A drop was seen before a transaction whose write it took

*2027-01-05 · catalog · fixed*

**How it showed.** In [a randomised test](../../reviews/third-hunt-ddl.md), a transaction inserted into two collections, and one of them was dropped while only its group had voted. The drop returned,
and a reader found the other collection without the insert. Then the transaction committed. So it came after the drop, and yet half of it was gone. A rename or an `$out` over the collection did the same.

**Cause.** A group drops a collection at once, and lets a prepared transaction write into what is left. That transaction's time is the latest of its votes', which could be after the drop had ended.

**Fix.** Once the groups have dropped it, the router probes each, and they answer when no prepared transaction is writing to it (`await_last_writers`, in `router/src/ddl/collections.rs`).
Only then does the entry leave its stage, so nobody sees the drop earlier. No new transaction can prepare there meanwhile.

**Test.** `a_collection_is_not_seen_to_go_before_a_transaction_whose_write_goes_with_it`, in `crates/router/tests/router/changes.rs`.

**Cost.** One more round trip for a drop, and for a rename or an `$out` that replaces a collection. They wait while such a transaction is in doubt, which can be for another group's election,
as they already did for a pin. So do requests for their names, and listings that cover them.

## Independent check

A drop, and a rename over the collection, were left waiting for a transaction whose router was dead. Then another of its groups was lost and replaced, or every disk filled, or the
group elected. Each ended: `a_drop_ends_whatever_becomes_of_a_transaction_that_is_prepared_in_its_collection`, in `losses.rs`. Writing off a lost group's votes loads no collection's entry, so it cannot
wait for the drop, and what stands in for a removed group answers the probe at once. [The randomised test](../../decisions/randomised-orders.md) met no deadlock either. Nothing was found.
