# A batch that stopped at its first statement was called committed

*2027-01-05 · retries · fixed*

**How it showed.** An ordered batch of updates went to a missing collection. Its first statement was malformed in the first copy alone, as can happen with `$$NOW`. Both copies gave that error and nothing else, but `transactionStatus` said `committed`.

**Cause.** The second copy expected every statement to miss, and stored a miss for those after the refusal too. A miss counts as applied.

**Fix.** Once [the choice](bug-paused_refusal_disagrees_with_a_miss.md) has given it a refusal where it offered a miss, a copy stores no later miss in that round (`up_to_surprise`, in `router/src/write/missing.rs`). An unordered batch takes the rest in its next round.
It does not mend [the same status after a drop](../catalog/bug-failed_write_is_called_committed_after_a_drop.md), where the error is a real collection's.

**Test.** `a_batch_that_stops_at_another_copys_refusal_is_no_commit`, in `router/receipts.rs`. Without the fix, its ordered case gives `committed`.

**Cost.** One more round for each run of such refusals in an unordered batch.

**Independent check, by reading only.** It mends its case and always keeps at least one verdict, but one story with three copies seems to be left, and was not staged.
Two copies leave the choice at a refusal and then a miss, and stop before any group has a receipt; a third finds a view under the name and offers two refusals, so nothing is cut off and it stores the miss, which counts as a commit.
So the cut is now at any miss after a refusal that this copy did not offer so itself. `a_miss_follows_a_refusal_only_if_this_copy_went_on_so_itself` tests that rule, and failed before. The story has since been staged, as `nor_is_one_whose_third_copy_expected_the_refusal_but_not_the_miss_after_it` in `router/receipts.rs`. With the earlier rule it gives `committed`.

A second check read the new rule, and found no fault. An ordered batch never offers a miss after a refusal, so whatever was chosen, it stores none there. If its first verdict is a miss, it has committed anyway.
Verdicts that it recalls from receipts were cut in the same way when they were stored. At least one verdict is always kept, so an unordered batch ends.
