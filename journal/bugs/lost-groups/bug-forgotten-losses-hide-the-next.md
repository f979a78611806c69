# Losses that a vouched catalog had forgotten hid the next one

*2027-01-05 · lost-groups · fixed*

**How it showed.** It was [suspected](bug-retry_under_a_reused_name_applies_twice_after_a_loss.md#independent-check), and staged on the router's test cluster. A catalog was vouched for on a disk from before two losses.
Afterwards a write ran, the group with its receipt was lost, and its name got another collection. A retry, through a router that had not listed the groups since that loss, ran a second time. The vouching had given up nothing of that write.

**Cause.** A router's count of losses never fell. It still counted the forgotten ones, so an entry that counted the new one was no news to it.

**First fix.** The count belonged to one era of the catalog, and a listing from a later era replaced it. The rest of this page is about that. Now [counts are not compared at all](bug-cut_off_router_counts_forgotten_losses.md).

**Test.** `a_router_that_had_counted_forgotten_losses_still_hears_of_the_next`, in `router/losses.rs`, fails without the fix. There is no script: it needs one request to the catalog to be late while later ones are not.

**Cost.** One more listing of the groups after a vouching. No format changes.

**Limit.** A router that has not reached the catalog since the vouching keeps its old count, as it does [its old routes](../catalog/bug-forgotten-collection-comes-back.md). That has since been [staged, and fixed](bug-cut_off_router_counts_forgotten_losses.md).

## Independent check

**It holds for a router that has heard of the vouching.** The test fails if the count never falls. It passed without the check of the era in `hear_of_losses`, so `so_does_one_that_has_heard_only_of_the_vouching` was added, which does not.
The repeat of a listing that spans a vouching has no test.

**By reading.** That repeat happens once for each vouching, so it ends. A cluster that has accepted no loss waits for nothing new. In any other, the listing follows a vouching, which has emptied the router's routes anyway.
A count that is stored too high, by a change that spans the vouching, is safe, but makes each retryable write to that name list the groups. It did so before, in any router that started later.

It was run with [the same scripts](bug-rename-to-a-forgotten-name-misses-a-loss.md#independent-check).
