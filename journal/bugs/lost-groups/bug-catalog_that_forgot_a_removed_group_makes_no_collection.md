# A vouched catalog that forgot a group's removal makes no collection

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the fixes to restores, 2027-01-09.

**How it showed.** After vouching for a catalog that forgot a removeShard, no collection can be made, and backups stall. A second removeShard ends only if the removed group's nodes still run (gap in 78f6c459).

**Cause.** Reconcile_catalog skips the removed group but leaves it listed as active.

**Fix.** A router that saw the removal records it again (`router/src/ddl/vouching/removals.rs`). If none did and the group's nodes still run, it is found closed, and the balancer removes it as before.

**Cost.** The catalog has forgotten the group's ledger too. So in the first case no unknown ID is called `aborted` until `forgetUnknownOutcomes`.

**Left.** If every router has restarted and the nodes are stopped, it looks like any group that is down. Start them, or accept its loss and remove it.

**Test.** [The script](../../../tests/bugs/lost-groups/catalog_that_forgot_a_removed_group_makes_no_collection.py), and `a_catalog_that_forgot_a_removal_records_it_again`.
