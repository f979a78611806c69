# A router that missed a removal listed the group again

*2027-01-09 · catalog · fixed*

**Found by** an independent check of the fixes to forgotten groups, 2027-01-09, by reading.

**How it showed.** A vouched catalog had forgotten both that g1 was added and that it was removed. A router that had been paused in between listed g1 as active, with its nodes gone, and it stayed so.

**Cause.** A router that had seen the removal recorded it only within a reconciliation, and only if the group was listed then.

**Fix.** Such a router lists the group itself, as closing, and records the removal. It also does so whenever it later finds the group listed. As for any forgotten removal, statuses are then `OutcomeUnknown` in place of `aborted`, since the group's ledger was forgotten too.

**What is left.** If every router that saw the removal has restarted, the operator starts the group's nodes or accepts its loss, as the manual says.

**Test.** `a_removed_group_does_not_stay_listed_by_a_router_that_missed_its_removal` (router), and the script of this name.
