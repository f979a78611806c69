# A vouched catalog forgets a refusal

*2027-01-05 · lost-groups · fixed*

**Fixed**, in two steps; the second is [at the end](#the-last-word). [The script](../../../tests/bugs/lost-groups/vouching_forgets_a_refusal.py) passes.

**How it first showed.** A copy of an ordered, retryable batch finds that its first name is a view's. The catalog [chooses that refusal](../retries/bug-paused_refusal_disagrees_with_a_miss.md), and the router is held up.
The catalog is vouched for on disks from before the choice, and the view is dropped. While one group is down, another copy misses and goes on with the batch. The first then gives the view's error, and says that nothing after it ran.

**Why it counts.** The guarantees say that vouching for an old disk loses acknowledged writes, and that no promise covers *them*. No client had been told of this choice. Both answers come after the vouching, and one is false of the data, against P34.
X6 is no allowance either: it concerns P1 and P7, and that table lists places where the promises still bind.

**Cause.** Only the catalog's group keeps the choice. The group that was down has no receipt of the miss, so it stores the late refusal, which outranks the others' misses.

**The part that is fixed.** A router that finds a statement refused in one group and stored as a miss in another answers `OutcomeUnknown`, if the catalog has ever been vouched for (`check_chosen_once`, in `router/src/write/verdicts.rs`).
It goes by the receipts, and not by the era of its own choice, since a retry chooses in the new era and would still meet the stored refusal. So the held-up copy is not told a falsehood, and nor are retries while the name is unused.
In `router/receipts.rs`, `a_refusal_that_the_catalog_forgot_is_not_reported_against_a_miss` fails without it.

**Cost.** Such a copy learns no outcome, and reads the catalog once more. No format changes, and no answer in a cluster whose catalog was never vouched for.

**What that left.**

- The refusal stays in the one group, which gives it to a late copy once the name has a collection there. The script shows that, and so does `nor_is_it_once_the_name_has_a_collection_in_the_group_that_stored_it`.
  A whole fix has to take a stored receipt back. That was not built.
- By reading alone: the refusal is still reported if the other copy has only forestalled the write so far, and stores its miss afterwards without the group that has the refusal. Or if the two copies reach no group in common.
  A forestalling is not counted as a miss, since a refusal that *was* reported would then not be repeated.

## Independent check

**Verdict: the part that is fixed is safe.** Its test fails without it. On a cluster the script gets past the first copy, and shows the late one's false answer. `paused_refusal_disagrees_with_a_miss.py` still passes.

- **Without a vouching** it changes no answer. Only a vouching, or 100,000 elections of the catalog, gives a term that high. No router test so much as reads the catalog for this without one, which was checked with a panic there.
- **With one,** it can only turn an answer into `OutcomeUnknown`, which is never stored as a refusal. By reading, the cost is a little more than is said above: a refusal that *was* reported is then not repeated, if another copy has stored a miss since.
- Not tried: the two cases that are left by reading alone.

## The last word

No receipt has to be taken back, if nobody reports one without leave. Once the catalog has ever been vouched for, a copy that is about to report a stored miss or refusal, or go on past it, first offers that to the catalog, which keeps the first offer.
A copy that found the other verdict gets `OutcomeUnknown` (`confirm_verdicts`, in `router/src/write/verdicts.rs`). That holds for a receipt from a real collection too, and for one that a search recalls.

- *Checking a refusal against the catalog's first choice* was the plan, and is wrong. A refusal that was reported before the vouching is stored in every group, but its retry offers a miss, which the catalog then chooses. That retry must still get the
  refusal, as `a_refusal_that_the_catalog_forgot_is_not_reported_against_a_miss` demands. So the last word is a second choice, made after the groups have been heard.
- *Confirming refusals alone* would not do either: a real collection turns a forestalled write into a miss without the catalog.

A router that is cut off from the catalog learns of the vouching from the term in a group's copy of the route. `nor_is_it_against_a_miss_that_is_stored_only_afterwards` stages the first of the two cases that had only been read.

**Cost.** None in a cluster whose catalog was never vouched for. In one whose catalog was, one more write there for each miss or refusal, and the retry of one waits for the catalog's election. **Limit.** A second vouching can give up a last word
that a client has heard, as it can any acknowledged write.
