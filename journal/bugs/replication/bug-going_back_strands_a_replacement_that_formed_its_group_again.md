# Going back to 0.3.0 strands a replacement that formed its group again

*2027-01-09 · replication · fixed*

**Found by** the independent check of the fixes to long turns, 2027-01-09.

**How it showed.** After a group is formed again with a `--replaces` node, the last release's `cluster restart` stops that node, which then exits with "this data directory has been a member's".

**Cause.** Only this build knows the `replacement.ADDRESS` file.

**Fix.** The new group [names it](bug-group_formed_again_with_a_replacement_cannot_lose_two_disks.md) in its membership before the node counts as caught up, and 0.3.0 reads that.

**Test.** `the_new_group_names_a_replacement_whoever_leads_and_then_treats_it_as_any_other`, and [the script](../../../tests/bugs/replication/going_back_strands_a_replacement_that_formed_its_group_again.py).
