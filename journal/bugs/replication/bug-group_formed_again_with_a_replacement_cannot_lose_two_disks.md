# A group that was formed again with a replacement cannot be vouched for after two more lost disks

*2027-01-09 · replication · fixed*

**Found by** the independent check of the fixes to long turns, 2027-01-09.

**How it showed.** In a group formed again with a `--replaces` node among its founders, that node and another lose their disks; every vouching for the survivor is refused.

**Cause.** The new membership does not name it, so it is an applicant again and answers no probe; `stop_applying_if_group_is_lost` needs both peers empty.

**Fix.** The node goes on applying while it serves, and the new group names it in an ordinary membership (`replica/src/refounding.rs`). If it is primary, it proposes that itself.
It keeps its disk, since it has no predecessor in this founding whose promises it could lack. No message or row is new.

**Cost.** It reports `recovering` until it is named, even if it leads. That takes about half a second, and both other members.

**Rejected.** Giving the group a membership as it is founded: two replacements would each make their own version 1, and an old disk that came back would heed it.
Letting an applicant go on whenever one peer is empty: it would then contend with a predecessor that is well.

**Test.** `the_new_group_names_a_replacement_whoever_leads_and_then_treats_it_as_any_other`, and [the script](../../../tests/bugs/replication/group_formed_again_with_a_replacement_cannot_lose_two_disks.py).
The script's setup once timed out beside other scripts, which was not traced.
