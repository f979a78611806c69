# A vouched sponsor was believed by a router that had not heard its term

*2027-01-05 · lost-groups · fixed*

**How it showed.** It was [suspected](../../reviews/changed-tests.md#nor_does_one_that_has_been_vouched_for-in-routercopiesrs). On the router's test cluster, a sponsor was vouched for on a disk from before a view changed, and the news of its term was withheld
until the next ping. The catalog was electing. A read gave the old view's answer. That a real relay can lose the news and carry a later reply was only read. Over a direct link it cannot happen.

**Cause.** The router judged the answer by the last term that it had heard of, which comes in another message.

**Fix.** The answer to a `Probe` names its own term, and `confirmed_view` goes by that (`router/src/ddl/views.rs`).

**Test.** `even_to_a_router_that_has_not_heard_of_that`, in `router/copies.rs`, fails without the fix. There is no script.

**Cost.** `Reply::Occupancy` has one more field, which changes the format.

**Limit.** A router learns that the *catalog* has been vouched for in the old way, so by the same story it can be one ping late. That has since been staged for the count of losses, which [no longer depends on it](bug-cut_off_router_counts_forgotten_losses.md).

## Independent check

**It holds.** The test fails if the router goes by the term that it has heard.

**By reading.** The answer is held until a majority confirms that very term, so a deposed primary cannot give one from the era before. A removed group's stand-in says `Closed`, which is never believed, and a successor is judged as before.
No other caller looks at the term, and nothing waits for it.

It was run with [the same scripts](bug-rename-to-a-forgotten-name-misses-a-loss.md#independent-check). No real relay was made to lose the news.
