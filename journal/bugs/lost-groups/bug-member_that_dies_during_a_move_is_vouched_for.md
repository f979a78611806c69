# A member that dies during a move is vouched for

*2027-01-10 · lost-groups · fixed*

**Found by** a study of the open losses, 2027-01-10.

**How it showed.** A member of the recipient died during the copy, the move had `waitForDelete`, and that member was then vouched for. 2,968 of 3,000 documents were gone.

**Cause.** `waitForDelete` released the range that the donor had kept for that member.

**Fix.** [A range is handed over only once every member has it](../../decisions/ranges-arrive-on-every-disk.md).

**Tests.** The script, and `no_range_enters_a_group_that_has_a_member_down`.
