# Going back to 0.3.0 strands a replacement that formed its group again

*2027-01-09 · replication · open*

**Found by** the independent check of the fixes to long turns, 2027-01-09.

**How it showed.** After a group is formed again with a `--replaces` node, the last release's `cluster restart` stops that node, which then exits with "this data directory has been a member's".

**Cause.** Only this build knows the `replacement.ADDRESS` file.

**Fix.** None has been tried yet.

**Test.** [The script](../../../tests/bugs/going_back_strands_a_replacement_that_formed_its_group_again.py), as an expected failure.
