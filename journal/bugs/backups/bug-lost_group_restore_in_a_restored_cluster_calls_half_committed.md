# A repair in a restored cluster calls half of a transaction committed

*2027-01-09 · backups · fixed*

**Found by** an independent check, 2027-01-09. It takes `--lost-group --collection`, from the backup that the cluster was restored from.

**Cause.** A repair tells that it leaves a loss out by collections' identities, and restored ones have new identities.

**Fix.** A loss counts as the backup's by its collection's name too. A repair from another cluster's backup now takes its marks back as well, once all is put back.

**Cost.** Nothing tells a restored collection from one that an application has made again. So the backup's commits stay unknown while such a namesake is left out, which the command already named, with exit 1.

**Left.** A collection that was restored and then renamed has neither the name nor the identity. The command warns that it is not in the backup.

**Test.** [The script](../../../tests/bugs/backups/lost_group_restore_in_a_restored_cluster_calls_half_committed.py), and `test_a_repair_in_a_restored_cluster_does_too`.
