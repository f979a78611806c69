# A move waits for a pin in another range (open after a second election)

*2027-01-05 · sharding · partly fixed*

**How it showed.** A transaction had read a document in g0, had shared a counter, and was prepared when g1 lost its primary. A move of *another* range of that collection, from g0 to g2, waited for g1's election.
Without the share it did not. The range was served meanwhile. [The script](../../../tests/bugs/sharding/move_waits_for_a_pin_in_another_range.py) shows it. By [the rule](../../reviews/waits-that-remain.md) that wait is not allowed: the move needs nothing of g1's.

**Cause.** A pin names a place and no shard key, so a prepared one holds every range of its collection in that group. That is the cost of [preventing write skew](bug-range_leaves_a_prepared_pin.md), which was worse.

**Fix.** A seal gives, with each pin, one span of shard keys around all that its read's filter could match. The pin holds only the ranges that meet it (`shard/src/moves/pinned_keys.rs`).
A read without the shard key spans everything, and so does any pin of a transaction that has undone a write. It costs the router one more parse of each pinned filter, which was not measured.

**Test.** `a_prepared_pin_holds_only_the_range_that_was_read`, in `router/crossings.rs`. The test of the skew beside it is unchanged.

**Still open.** The spans are not in the prepare record, whose encoding is fixed, and a row of their own would add a write to every transaction that shares a counter. So a new primary holds the whole collection, as before.
That takes an election in the donor and another in a third group, both during one commit. `so_does_one_that_a_new_primary_has_inherited` is expected to fail.
