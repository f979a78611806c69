# A repair in a restored cluster calls half of a transaction committed

*2027-01-09 · backups · open*

**Found by** an independent check, 2027-01-09. It takes `--lost-group --collection`, from the backup that the cluster was restored from.

**Cause.** A repair tells that it leaves a loss out by collections' identities, and restored ones have new identities.

**No fix has been tried.**

**Test.** [The script](../../../tests/bugs/lost_group_restore_in_a_restored_cluster_calls_half_committed.py).
