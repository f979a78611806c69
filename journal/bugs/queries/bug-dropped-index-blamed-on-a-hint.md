# A find that gave no hint was told that its hint was bad

*2027-01-05 · queries · fixed*

**How it showed.** An independent check ran simulator seed 483010164. An index was dropped between two pages of a sorted, limited find that a global index
had narrowed. Its client got `BadValue`, about a hint that it had never given. No wrong data was returned.

**The cause.** The router hints that index itself, and expected the refusal only of a first page. A later page was planned, and the hint refused, before
the group noticed that the cursor's index had gone.

**The fix.** A later page that cannot be planned once one of its indexes has gone fails with `QueryPlanKilled`, as any cursor on a dropped index does.

**Test.** `nor_on_one_that_its_hint_named_and_that_has_been_dropped`, which fails without the fix.

**The cost.** None.

**Independent check.** The build that failed passes the seed with this change alone. A later page is planned from the same query and the indexes that its first considered,
so only a lost index can make that fail, and no other error is hidden.
