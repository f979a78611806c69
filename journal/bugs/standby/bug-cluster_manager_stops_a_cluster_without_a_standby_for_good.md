# `clusterManager` could stop a cluster that had no standby, for good

*2027-01-10 · standby · fixed*

**Found by.** The independent checks of the standby, 2027-01-10.

**How it showed.** One command ended all writes, and `root` could not undo it.

**Cause.** A stop asked for no evidence of a standby.

**Fix.** It needs a standby's hold on the changes, which `clusterManager` cannot make, or the rights of `root`. [No stop is undone](../../decisions/promoting-a-standby.md).

**Test.** `test_only_an_operator_stops_a_cluster_or_empties_it` in `tests/test_promotion.py`, and [the script](../../../tests/bugs/standby/cluster_manager_stops_a_cluster_without_a_standby_for_good.py).
