# A retry applied twice after a rename to a forgotten name

*2027-01-05 · lost-groups · fixed*

**How it showed.** It was [suspected](bug-retry_under_a_reused_name_applies_twice_after_a_loss.md#independent-check), and staged on the router's test cluster. A write ran, and its collection was renamed away.
A router began to rename another collection to that name, listed the groups, and was paused. The group with the receipt was lost, the loss was accepted, and the name was forgotten.
The router woke, its regular listing was late, and it finished the rename. A retry through it ran a second time.

**Cause.** A forgotten name has no count of losses, so the new entry has only the router's. That came from a listing which was older than the name's entry.

**Fix.** Whoever decides a rename lists the groups first, after it has read both entries (`decide`, in `router/src/ddl/rename.rs`). A creation did so already.

**Test.** `a_rename_to_a_forgotten_name_by_a_router_that_has_not_heard_of_a_loss_lets_nothing_run_again`, in `router/losses.rs`, fails without the fix. There is no script: it needs one request to the catalog to be late while later ones are not.

**Cost.** One more read of the catalog in each rename, while both names are held up. Not measured.

## Independent check

**It holds.** The test fails with the listing taken out, after 5 steps.

**No new wait, by reading.** The listing needs only the catalog, which the decision needs anyway, and no group. It comes before any group is told to suspend the collection, so a silent catalog now finds both names still served.
It adds no loop. A loss after the listing cannot be missed: the name has an entry by then, and only a router that has heard of the successor can take its receipts.

**Real processes.** With this fix and the two after it, 31 scripts about renames, losses, vouching, relays and views were run once. The 30 of fixed bugs passed, and the open one showed. None of them stages this story.
A minute of the `promises` drill held, with `--workloads names,births --faults late-router,storm`. Its 185 renames that succeeded are too few to measure the cost.
