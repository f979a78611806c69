# Removing a standby's vouched group hid its loss

*2027-01-10 · standby · fixed*

**Found by.** The independent checks of the standby, 2027-01-10.

**How it showed.** A switch printed "Nothing was lost", with 100 of 120 documents missing.

**Cause.** [The same as on the source's side](bug-removing_a_vouched_group_lets_the_follower_overwrite_the_standby.md).

**Fix.** The same.

**Test.** `the_count_of_damage_never_comes_back_to_an_earlier_value` in `crates/router/tests/router/modes.rs`, and [the script](../../../tests/bugs/standby/removing_a_standbys_vouched_group_hides_its_loss.py).
