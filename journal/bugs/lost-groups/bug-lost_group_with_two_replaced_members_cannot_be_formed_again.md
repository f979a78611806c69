# A lost group with two replaced members could not be formed again

*2027-01-09 · lost-groups · fixed*

**Found by** an independent check of the fixes to replication, 2027-01-09.

**How it showed.** Each replacement listed only the other's predecessor. After three lost disks they waited for each other for good, though both reached the third member.

**Cause.** Only a membership passed addresses on, and that was lost.

**Fix.** A member with an empty log passes each application on to the third. If that one's disk is empty, it calls the address until a membership names the place. No message is new, and whom it heeds is unchanged.

**Cost.** While an empty member catches up, an applicant for another place may cause it one more message at each heartbeat.

**Test.** `two_replacements_find_each_other_through_the_third_member`, and the script `lost_group_with_two_replaced_members_cannot_be_formed_again`.
