# A group that was formed again with a replacement cannot be vouched for after two more lost disks

*2027-01-09 · replication · open*

**Found by** the independent check of the fixes to long turns, 2027-01-09.

**How it showed.** In a group formed again with a `--replaces` node among its founders, that node and another lose their disks; every vouching for the survivor is refused.

**Cause.** The new membership does not name it, so it is an applicant again and answers no probe; `stop_applying_if_group_is_lost` needs both peers empty.

**Fix.** None has been tried yet.

**Test.** [The script](../../../tests/bugs/group_formed_again_with_a_replacement_cannot_lose_two_disks.py), as an expected failure.
Beside other scripts it once could not tell, since its nodes did not catch up in 30 s. That was not traced, so only the drill runs it.
