# A vouched catalog forgets a refusal

**Open.** [The script](../tests/bugs/vouching_forgets_a_refusal.py) shows it.

**How it shows.** A copy of an ordered, retryable batch finds that its first name is a view's. The catalog [chooses that refusal](bug-paused_refusal_disagrees_with_a_miss.md), and the router is held up.
The catalog is vouched for on disks from before the choice, and the view is dropped. While one group is down, another copy misses and goes on with the batch. The first then gives the view's error, and says that nothing after it ran.

**Why it counts.** The guarantees say that vouching for an old disk loses acknowledged writes, and that no promise covers *them*. No client had been told of this choice. Both answers come after the vouching, and one is false of the data, against P34.
X6 is no allowance either: it concerns P1 and P7, and that table lists places where the promises still bind.

**Cause.** Only the catalog's group keeps the choice. The group that was down has no receipt of the miss, so it stores the late refusal, which outranks the others' misses.

**Two fixes were thought through, and neither was built.** A router could check the catalog's era before it tells the groups, but it can be held up just after that. It could offer its verdict again afterwards, and answer by that.
But the refusal would stay in the one group, which would give it to a late copy once the name had a collection there. A whole fix has to take a stored receipt back.
