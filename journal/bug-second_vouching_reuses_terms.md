# A second vouching for the same disks used the same terms

**How it showed.** Two members were put back to old images and vouched for, twice. The third member took its entries from the first time
for those of the second, was later elected, and writes acknowledged after the last vouching were gone.

**Cause.** The new era was worked out from the old disk alone, so it came out the same both times.

**Fix.** An era now begins above both the known terms and the wall clock in microseconds, at a random distance
(`replica/src/given_up.rs`). The clock puts it above an era that the disk has forgotten, and chance keeps two apart if the clock reads the same.

**Test.** `a_second_vouching_for_the_same_disks_begins_a_later_era`, in `replica/tests/group/identity.rs`.

**Cost.** After a vouching, terms have sixteen digits, and take eight bytes in a message.
