# A vouched catalog that forgot a group's removal makes no collection

*2027-01-09 · lost-groups · open*

**Found by** the independent check of the fixes to restores, 2027-01-09.

**How it showed.** After vouching for a catalog that forgot a removeShard, no collection can be made, and backups stall. A second removeShard ends only if the removed group's nodes still run (gap in 78f6c459).

**Cause.** Reconcile_catalog skips the removed group but leaves it listed as active.

**Fix.** None has been tried yet.

**Test.** [The script](../../../tests/bugs/catalog_that_forgot_a_removed_group_makes_no_collection.py), as an expected failure.
