# One plain update of a small document cost a whole copy

*2027-01-10 · standby · fixed*

**Found by** the independent checks of the standby, 2027-01-10. It replaced an indexed array of 70,000 numbers.

**Cause.** The follower applies it in a transaction, whose limit counts index entries. The source's write had no such limit.

**Fix.** A follower's transaction that edits one document in a group is not held to that limit there. See [the decision](../../decisions/a-standby-compares-states.md).

**Test.** `test_neither_a_large_update_nor_sharding_by_a_changing_field_costs_a_copy`, in `tests/test_follower.py`, and `tests/bugs/standby/one_plain_update_of_a_small_document_costs_the_standby_a_whole_copy.py`.
