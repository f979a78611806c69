# A write that was reported aborted became committed while a group was added

*2027-01-05 · sharding · fixed*

**How it showed.** An independent check asked a number's status, which was `aborted`, and began to add a group. A retryable update with that number then named a collection that did not exist.
It was refused, but its status was `committed` from then on. No disk was lost.

**Cause.** Such a write leaves a receipt in every listed group. One that is joining has not been told yet which IDs were reported aborted.

**Fix.** While any group is joining, the router first reads the number's fence in the catalog (`record_misses` in `router/src/write/missing.rs`).

**Test.** `a_write_that_was_reported_aborted_misses_no_collection_in_a_group_that_is_joining`, in `crates/router/tests/router/foundings.rs`, fails without it.

**Cost.** Two more reads of the catalog for such a write, while a group joins. It needed the catalog already.

**Independent check.** By reading; nothing was found. The fence is now read in `spread`, which refusals pass too. The list that decides whether to read it is the one that the receipts go to,
and a group that is listed later [makes the write start again](../retries/bug-miss-overlooks-a-new-group.md). A status that is asked after the fence was read reaches the joining group itself.
