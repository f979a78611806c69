# Sharding by a field that was being updated cost a whole copy

*2027-01-10 · standby · fixed*

**Found by** the independent checks of the standby, 2027-01-10. It did in 9 of 10 shardings.

**Cause.** For a moment a group records a change of the new key as a plain update, and the standby's router refused one that would move its document.

**Fix.** The router turns it into a delete and an insert. See [the decision](../../decisions/a-standby-compares-states.md).

**Test.** `test_neither_a_large_update_nor_sharding_by_a_changing_field_costs_a_copy`, in `tests/test_follower.py`, and `tests/bugs/standby/sharding_under_updates_of_the_key_costs_the_standby_a_whole_copy.py`.
