# A lost group's restore repaired an earlier loss again

*2027-01-09 · backups · fixed*

**Found by.** The independent check of backups, 2027-01-09.

**How it showed.** A deleted document came back in a group that had never been lost.

**Cause.** Progress was kept only under each file's sum, so another backup began from nothing.

**Fix.** A loss is marked `repaired`, and is then left alone once its group has a later one. A loss with another backup's progress and no record of deletions,
as format 30 leaves it, is named and left alone, unless `--collection` asks for it.

**Test.** `test_a_repair_leaves_an_earlier_loss_alone_once_that_is_made_good` in `tests/test_lost_group_restore.py`, and [the script](../../../tests/bugs/backups/lost_group_restore_repairs_an_earlier_loss_again.py).
