# A wide listing of receipts held a primary

*2027-01-05 · retries · fixed*

**How it showed.** In [an hour of fuzzing](../../decisions/fuzzing.md#an-hour-on-49cd659), one input of `messages` took 15 s where about 2 are allowed. Nearly all of that was in `list_receipts`.

**Cause.** `ListReceipts` names a range of statements, and the group looked for each number in it, in one turn. A forged message can name four billion. That takes a member's key: a router names only statements that it has sent, or is about to.

**Fix.** The group goes through the receipts that the session has (`receipts_among`, in `shard/src/sessions.rs`). The answer is the same.

**Test.** `a_listing_of_receipts_goes_through_those_that_there_are_however_wide_its_range`, in `shard/effort.rs`. Without the fix it had not ended after 20 s, when it was stopped.

**Cost.** None.

**Independent check.** It holds. By reading, the answer and its order are the same, a reversed range cannot panic, and an honest router asks for about 16,000 statements at most. A search found no other request that loops over
a number of the sender's. The fuzzer's input now takes 32 ms. It also ran [some of the check again](../../reviews/checks-of-the-last-round.md#after-the-last-fix).
