# A second vouching for the same disks used the same terms

*2027-01-05 · lost-groups · fixed*

**How it showed.** Two members were put back to old images and vouched for, twice. The third member took its entries from the first time
for those of the second, was later elected, and writes acknowledged after the last vouching were gone.

**Cause.** The new era was worked out from the old disk alone, so it came out the same both times.

**Fix.** An era now begins above both the known terms and the wall clock in microseconds, at a random distance
(`replica/src/given_up.rs`). The clock puts it above an era that the disk has forgotten, and chance keeps two apart if the clock reads the same.

The clock alone was not enough: if it had gone back, the returning member had the later era, and won. So each member's
[admission](../replication/bug-old_machine_returns_after_its_name_was_taken.md) names its latest vouching, and what that knew. Where two vouchings knew nothing of
each other, a member with writes of one goes over to the other only if both its peers are in that era (`replica/src/dispute.rs`), and a vouched
disk does not yield its place to the other. A member that is left out in this way keeps its data, and waits for an operator.

**Tests.** `a_second_vouching_for_the_same_disks_begins_a_later_era` and
`if_the_clock_went_back_between_the_two_the_member_that_missed_the_second_is_kept_out`, in `replica/tests/group/identity.rs`.

**Cost.** After a vouching, terms have sixteen digits, and take eight bytes in a message; the vouching takes up to 16 more. A member that missed
such a second vouching rejoins only while both others are up, and a copy of the vouched disk from between the two must be emptied by hand.

**An independent check** vouched at random for disks that were all current, among reboots and cuts: `vouching_for_current_disks_loses_nothing_and_strands_nobody`. No write
was lost, but one seed in 8,400 left all three members in dispute for good. A member had told its peers of a vouching that it then lost with the power, and the next was at
odds with it. Nothing that names a vouching now leaves before that is synced; the test is `a_vouching_that_never_reached_the_disk_is_not_held_against_the_next`. Two vouchings
with the clock set back, followed by a further lost disk, were not staged.
