# A lost group's restore undid deletions that were made while it ran

*2027-01-10 · lost-groups · fixed*

**Found by** the independent check of backups, 2027-01-10.

**How it showed.** 10 to 20 acknowledged deletions came back, and the command exited 0.

**Cause.** It learnt of deletions once for a batch, and inserted afterwards. A document that was refused as live was looked up again, and inserted if it had gone, with no new look at the deletions.

**Fix.** Every insert names the time up to which the command knows the deletions. The group refuses it, in the step that inserts, if it has deleted that `_id` since, and the command then judges the document afresh. The two ways to insert became one; see [the decision](../../decisions/putting-back-in-one-step.md). It costs one `listDeletions` for each batch, which jobs no longer share.

**Test.** `test_a_repair_heeds_what_becomes_of_an_id_while_its_insert_is_on_the_way` in `tests/test_lost_group_restore.py`, and [the script](../../../tests/bugs/lost-groups/lost_group_restore_undoes_deletions_made_while_it_runs.py).
