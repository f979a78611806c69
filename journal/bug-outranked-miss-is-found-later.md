# Two copies were refused, and a third went on

**How it showed.** Under load, once in 6,972 ordered `bulkWrite`s, while a name went from view to nothing to collection. Two racing copies were both refused for the view. A later one matched nothing, and applied the next write.

**Cause.** The record does not say, but this gives the same replies. One copy's refusal reached some groups first, and the other's miss the rest. Both ranked the receipts, and gave the error. The collection was then made in a group that had the miss, and answered from that alone.

**Fix.** A router that finds such a split passes the session's receipts from the groups with the error to those with the miss, as a move would, before it answers (`splits_among`, in `router/src/write/missing.rs`).

**Test.** `a_copy_that_yields_to_a_refusal_leaves_no_miss_for_a_later_one_to_find`, in `router/receipts.rs`. It fails without the fix.

**Cost.** Two more round trips for each group with the error, only after a split. [A miss that has been answered already](bug-paused_refusal_disagrees_with_a_miss.md) is still outranked.

Nobody has tried to break it yet.
