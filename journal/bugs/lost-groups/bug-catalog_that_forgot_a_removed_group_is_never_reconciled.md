# A catalog that forgot a removal was never reconciled

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the second fixes to vouching, 2027-01-09.

**How it showed.** Moves between the other groups failed with "a group that was needed has been removed".

**Cause.** Reconciling asks every listed group, and the router remembered a removal that the catalog had forgotten.

**Fix.** It leaves out groups that the router knows were removed, since those had given everything away. If every router has restarted too, nobody knows of the removal, and the catalog waits for that group as for any other.

**Test.** `a_catalog_that_forgot_a_removal_still_moves_ranges`.
