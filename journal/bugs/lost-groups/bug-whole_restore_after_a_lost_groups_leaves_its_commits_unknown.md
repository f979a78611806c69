# A whole restore left its own commits unknown

*2027-01-09 · lost-groups · fixed*

**Found by** an independent check, 2027-01-09. A transfer that `--lost-group` had marked stayed unknown after a whole restore of a backup that had it.

**Cause.** A mark outweighed everything, for good.

**Fix.** A mark now says when its harm was done. A whole restore of the cluster's own backup takes its commits out of every mark of later harm, a `--drop`'s included.
Letting any certain outcome win would be wrong, since a backup from after the harm lists the spoiled commits as certain too. Marks of 0.3.0, and those that came with a backup, stay.

**Test.** `test_a_repair_calls_a_transaction_committed_only_while_it_is_whole`, in `tests/test_lost_group_restore.py`.
