# After three lost disks, a replacement is told to add the flag that it has

*2027-01-09 · replication · open*

**Found by** the independent check of the fixes to long turns, 2027-01-09.

**How it showed.** After three lost disks, with the peers still on their old `--members`, the replacement exits with "add --replaces OLD", the flag that it has; the peers wait for the old address.

**Cause.** `stop_applying_if_group_is_lost` makes it a plain member, and `has_strayed` then stops it.

**Fix.** None has been tried yet.

**Test.** [The script](../../../tests/bugs/replacement_is_told_to_add_the_flag_that_it_has.py), as an expected failure.
