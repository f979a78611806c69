# A retry under a reused name applied twice after a loss

*2027-01-05 · lost-groups · fixed*

**How it showed.** A retryable write ran, and its collection was renamed. The group with its receipt was lost, the loss was accepted, and the old name got a new collection. A retry ran there too, though the first
copy's change lived on under the other name. While the name was unused, it was told that nothing matched. It takes a client that goes on retrying until an operator has acted, as `timeoutMS` can.

**Cause.** [The numbers from before a loss](bug-retry_applies_twice_once_its_receipt_is_lost.md) were consulted only for a write that searches, or may change a shard key. Any other was taken to have its receipt with its document.
That is true only of the collection that the write first met.

**Fix.** A write with such a number never runs, anywhere (`router/src/write/after_loss.rs`). If one of the name's groups has a receipt of its success, that is the answer. Otherwise it fails with `OutcomeUnknown`, and leaves no receipt.
A router can be late to hear of the loss in two ways.

- It hears while the write waits for the lost group. The number is checked again just before each request (`check_for_successor`).
- It has not heard, and the route leads only to groups that are left. Those lack the receipt only if the name's receipts were passed on from the successor, by a router that had heard.
  So each group's entry counts its losses, and a creation, rename, move, relocation or removal stores the sum in the collection's entry. If that is not 0, a router [lists the groups](bug-cut_off_router_counts_forgotten_losses.md) between getting the route and a retryable write.
  A forgotten name has no count, but a creation and a rename both list the groups first.

**Tests.** `nor_is_one_whose_name_is_unused_or_has_another_collection` and the two after it in `router/losses.rs`, one for each part, and each fails without that part; and [the script](../../../tests/bugs/lost-groups/retry_under_a_reused_name_applies_twice_after_a_loss.py).
The counts that a relocation and a removal store have no test.

**Cost.** None in a cluster that has accepted no loss. After one, a retry from before it needs the catalog and all the name's groups. It gets `OutcomeUnknown` though it never ran, as when it was waiting for the lost group,
or though it has a receipt of an error. So does the rest of a batch that was running at the time. `losses` is new in both kinds of entry, which changes the format.

## Independent check

**No second application or wrong answer was found.** A cluster that has accepted no loss takes none of the new paths: it has no successor, and every count is 0.

**Staged:** `nor_does_one_that_sleeps_through_the_loss_at_any_step`. The retry's router stops at any step, and the name is unused, in use, in a group that is left, or sharded after the loss. It fails if `old_number` finds none.

**Read, and found sound:** every caller of `pass_on_receipts`, a search's commit, misses and refusals by a router that has not heard, abridged entries, the other writers of a group's entry, and a receipt of no match.
A removal's count still has no test, and a relocation's has none that needs it. Nothing was run under load.

**Two stories were not ruled out.** A rename to a forgotten name lists the groups in the router that begins it, but stores the count of the one that decides it. That one would have to miss the loss
for as long as a name takes to be forgotten, and it lists the groups every second. That has since been staged, and [is fixed](bug-rename-to-a-forgotten-name-misses-a-loss.md). And a router's count never falls, so after a catalog that was vouched for has forgotten a loss, the router may not notice the next by its count. [So is that](bug-forgotten-losses-hide-the-next.md).

**It caused one wait, which is fixed.** Every retryable write now consults the old numbers, and a router read them only when it first needed them. So in a cluster that had ever accepted a loss, a router's first retryable write
waited for any election in the catalog, though its own group was well. A router now reads them as soon as its regular listing of the groups shows a successor. Until that read ends, such a write still needs the catalog.
That breaks no promise: it follows the loss of three disks, and the catalog is then [the ID's only arbiter](../../reviews/waits-that-remain.md#after-lost-disks). To go on without it could apply a write twice.
The test is `long_after_a_loss_a_routers_first_retryable_write_needs_no_catalog`, which fails without that.
An independent check, by reading only, found no fault: the early read is the one that a write would make at that moment, and a write still reads again after any later loss.
