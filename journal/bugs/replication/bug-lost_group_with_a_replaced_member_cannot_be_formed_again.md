# A lost group with a replaced member could not be formed again

*2027-01-09 · replication · fixed*

**Found by** an independent check of vouching, 2027-01-09.

**How it showed.** A group lost all its disks while one node still had `--replaces`, as the manual allows. Every vouching was refused, and so was `--new-group`.
[The script](../../../tests/bugs/replication/lost_group_with_a_replaced_member_cannot_be_formed_again.py) shows it.

**Cause.** On an empty disk such a node applied to a primary that no longer existed, and answered no probe meanwhile.

**Fix.** An applicant that hears that both other disks are empty goes on as it would without the flag, and so does one with `--new-group`. Starting without the flag was always allowed, so that adds no new state.
The new group's membership does not name the node, so its next start would have been refused, as a replacement on a member's directory. An empty file, `replacement.ADDRESS`, now says that the directory is its own.

**Rejected.** Having an applicant only answer probes would do for one replacement, but leaves no majority with two.

**Test.** `a_lost_group_is_formed_again_though_its_members_were_replacements`, in the replica's tests, with one to three of them.
