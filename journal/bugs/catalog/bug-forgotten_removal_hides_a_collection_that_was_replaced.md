# A forgotten removal hid a collection that had replaced another

*2027-01-09 · catalog · fixed*

**Found by** an independent check of the fixes to forgotten groups, 2027-01-09, as a lead.

**How it showed.** A vouched catalog had forgotten that g1 was drained and removed, and that `$out` or a rename then replaced a collection which had been there. Reads of that name failed with 70, and the catalog was never reconciled.

**Cause.** Only a collection's listed owners were asked whether it had been dropped, and its only one had been removed.

**Fix.** If an owner has been removed, every group is asked. The drop is then finished, and the new collection takes the name.

**What is left.** A drop that came before the drain was known only to the removed group. The operator must repeat it, as the error says.

**Test.** `a_collection_that_left_a_removed_group_is_found_to_have_been_replaced` (router), and the script of this name.
