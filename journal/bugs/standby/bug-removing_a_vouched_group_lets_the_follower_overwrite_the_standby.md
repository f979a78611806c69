# Removing a vouched group let the follower overwrite the standby

*2027-01-10 · standby · fixed*

**Found by.** The independent checks of the standby, 2027-01-10.

**How it showed.** After `removeShard` of the source's vouched group, the follower replaced 110 documents by 10, unasked.

**Cause.** Vouchings were counted by the terms of the groups that are listed now.

**Fix.** The count also reads the catalog's notes of reconciliations, which outlive their groups. They were always stored, so it needs no gate, and finds what 0.5.0 hid. A standby that was copied after such a removal is taken for damaged once, and copied again.

**Test.** `the_count_of_damage_never_comes_back_to_an_earlier_value` in `crates/router/tests/router/modes.rs`, and [the script](../../../tests/bugs/standby/removing_a_vouched_group_lets_the_follower_overwrite_the_standby.py).
