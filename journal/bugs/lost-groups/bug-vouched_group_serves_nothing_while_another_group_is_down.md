# A vouched group waited for another, if a sharding was unfinished

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the fixes to vouching, 2027-01-09.

**How it showed.** A collection that was wholly in g0 could not be read until g1 was back.

**Cause.** Reconciling finished each collection's change first, and a sharding passes receipts to every new owner.

**Fix.** It gives the group the entry as it stands. A donor is also offered its choice again, before a write could sway it. An unfinished rename is still finished first, and waits for that collection's groups.

**Test.** `an_unfinished_sharding_does_not_make_a_group_wait_for_another`.
