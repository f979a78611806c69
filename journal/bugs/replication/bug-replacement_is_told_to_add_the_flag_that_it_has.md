# After three lost disks, a replacement is told to add the flag that it has

*2027-01-09 · replication · fixed*

**Found by** the independent check of the fixes to long turns, 2027-01-09.

**How it showed.** After three lost disks, with the peers still on their old `--members`, the replacement exits with "add --replaces OLD", the flag that it has; the peers wait for the old address.

**Cause.** `stop_applying_if_group_is_lost` makes it a plain member, and `has_strayed` then stops it.

**Fix.** A list that has the address in `--replaces` is no sign of straying. Once the group serves it [names it](bug-group_formed_again_with_a_replacement_cannot_lose_two_disks.md), which corrects the peers' lists.
If a disk comes back first that knows the predecessor's, the node applies again.

**Test.** `the_new_group_names_a_replacement_whoever_leads_and_then_treats_it_as_any_other`, and [the script](../../../tests/bugs/replication/replacement_is_told_to_add_the_flag_that_it_has.py).
