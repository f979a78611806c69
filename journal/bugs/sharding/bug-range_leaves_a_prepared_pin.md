# A range moved from under a prepared pin

*2027-01-05 · sharding · fixed*

**How it showed.** A transaction looked for a document by `_id` and shard key, found none, and shared a counter. The group that it had read prepared it, and the counter's group was slow to. Meanwhile the range that it had
read moved away. A rival inserted the missing document there, and incremented the counter. The first transaction then committed after the rival, on a read that was no longer true: the skew that a common `$inc` is
promised to prevent (P13).

**Cause.** A pin names a place, and a handover judged a lock's range by the document in that place. An empty place counted for every range. But the place can hold an orphan, or a document with that `_id` in another
range, and then the pin counted only for that one's range, and not for the range that was read.

**Fix.** A prepared transaction that has a pin in a collection holds every range of it in that group (`holders`, in `shard/src/moves/handover.rs`). So that a new primary knows it too, the prepare record lists a pin even if
the transaction also edits that place.

**Test.** `a_range_does_not_leave_a_prepared_pin_whose_place_holds_a_document_of_another_range`, in `router/crossings.rs`: with and without an edit of the place, and an election.

**Cost.** A handover waits for the decisions of such transactions in the collection's other ranges too. No new pin is accepted during its pause, except from a transaction that has locks there already. After an election,
a lock on a document that was matched and left unchanged counts as a pin. A prepare record keeps its encoding, but `pins` may now name an edited document.

## Independent check

The test fails without the fix. On real processes, 48 clients pinned a document in the donor and shared counters in two other groups. Moves of another range took 0.2 s at most, and the donor was drained in 8 s.
But a pin that is prepared when another of its groups elects holds up such a move until that election ends, as it did in one of two tries. The donor's inserts went on meanwhile. That is [an open bug](bug-move_waits_for_a_pin_in_another_range.md).

## Independent check

The fix holds, and its test fails without it. By reading, a new primary rebuilds `pinned_in` from the record before it drops the pins that its writes cover. Moves under the `escrow` workload all ended; see
[the fix that followed](bug-range_leaves_a_key_that_was_passed_through.md#independent-check).
