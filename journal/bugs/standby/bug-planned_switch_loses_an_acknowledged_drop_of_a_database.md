# A planned switch lost an acknowledged drop of a database

*2027-01-10 · standby · fixed*

**Found by.** The independent checks of the standby, 2027-01-10.

**How it showed.** A stopped source answered an application's `dropDatabase` with `ok`, and the new cluster kept the data.

**Cause.** Every such drop was taken for the operator's emptying of the old source.

**Fix.** Emptying takes the cluster's `restore` right, and anyone else gets error 371. [Without logins the two cannot be told apart](../../decisions/promoting-a-standby.md).

**Test.** `test_only_an_operator_stops_a_cluster_or_empties_it` in `tests/test_promotion.py`, and [the script](../../../tests/bugs/standby/planned_switch_loses_an_acknowledged_drop_of_a_database.py).
