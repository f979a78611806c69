# A duplicate that a vouched disk brought back was only logged

*2027-01-10 · indexes · fixed*

**Found by** reading, 2027-01-10. An old disk can bring back a document whose value, under [an index that spans groups](../../decisions/unique-across-groups.md), another group has taken since.

**What staging showed.** We feared wrong answers, and found none. The vouching retires the index's entries, so a query by the value gives both documents: at once, with new entries, and with both in one group. A third is refused, and deleting one mends it.
But the only word of it was one line in one router's log. There was none if the group took over 200 ms to build the index again, or if any group was down during the comparison. And `validate` called the collection valid.

**Fix.** The comparison waits for the build, and outlasts outages. A find counts in `waybill_broken_unique_indexes_total`, which has an alert. `validate` compares the groups' keys, without sealing them, and names the index but not the value.
The answer to the vouching itself cannot say it: the node gives that before its group has a primary.

**What is left.** The comparison is lost if its router dies. `validate` still tells.

**Test.** `a_duplicate_that_a_vouched_disk_brings_back_is_reported_and_misleads_no_query`, in `router/spanning.rs`.
