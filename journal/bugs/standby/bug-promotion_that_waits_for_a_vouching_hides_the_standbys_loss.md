# A promotion that waited for a vouching hid the standby's loss

*2027-01-10 · standby · fixed*

**Found by.** The independent checks of the standby, 2027-01-10.

**How it showed.** It exited 0 with 10 of 110 documents.

**Cause.** Damage was counted once, at the start, and a group that was silent for a second was judged by its last term.

**Fix.** The count waits for every group. It is taken again before the standby is opened, and once more afterwards, since opening waits for the groups too.

**Test.** `test_a_promotion_that_waits_for_a_vouching_tells_of_the_loss` in `tests/test_promotion.py`, and [the script](../../../tests/bugs/standby/promotion_that_waits_for_a_vouching_hides_the_standbys_loss.py).
