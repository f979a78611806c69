# Two copies were refused, and a third went on

*2027-01-05 · retries · fixed*

**How it showed.** Under load, once in 6,972 ordered `bulkWrite`s, while a name went from view to nothing to collection. Two racing copies were both refused for the view. A later one matched nothing, and applied the next write.

**Cause.** The record does not say, but this gives the same replies. One copy's refusal reached some groups first, and the other's miss the rest. Both ranked the receipts, and gave the error. The collection was then made in a group that had the miss, and answered from that alone.

**Fix.** [The catalog's group chooses](bug-paused_refusal_disagrees_with_a_miss.md) between the two before either is stored, so there is no such split. The cost is on that page.

**Test.** `a_copy_that_yields_to_a_refusal_leaves_no_miss_for_a_later_one_to_find`, in `router/receipts.rs`. It fails without the fix.

## Independent check

The first fix had a router that found a split replace the misses before it answered. By reading, that did no harm, but it was not enough: a miss could be answered, or found in a new collection, before it was replaced.
It has been taken out. Its test is unchanged, and fails without the choice.
