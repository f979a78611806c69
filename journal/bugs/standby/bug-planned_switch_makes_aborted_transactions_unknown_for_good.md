# A planned switch made aborted transactions unknown for good

*2027-01-10 · standby · fixed*

**Found by** the independent checks of the standby, 2027-01-10. Of 8,928 statuses, 9 changed.

**Cause.** Whatever a round found prepared was merged into the possible outcomes, which only grow. A whole copy did the same.

**Fix.** The prepared transactions have one record, which each round replaces and only a promotion merges. A drain that has seen any runs a second round, which finds them settled. Marks that 0.5.0 has merged stay until the next whole copy. See [the decision](../../decisions/a-standby-compares-states.md).

**Test.** `test_a_transaction_that_was_prepared_and_then_aborted_stays_aborted_after_a_switch`, in `tests/test_follower.py`, and `tests/bugs/standby/planned_switch_makes_aborted_transactions_unknown_for_good.py`.
