# A lost group's restore undid a deletion in another group

*2027-01-10 · lost-groups · fixed*

**Found by** the independent check of [the first fix](bug-lost_group_restore_undoes_deletions_made_while_it_runs.md), 2027-01-10.

**How it showed.** An `_id` was inserted in a healthy group, and deleted, while the restore's insert was on its way. The backup's copy came back, unnamed.

**Cause.** The owner knew only its own deletions, and the router looked only for what was live.

**Fix.** The router also reads every group's deletions since the insert's time, which is one more round for each batch. So `unchangedSince` needs the role `restore`.

**Test.** `test_a_repair_heeds_what_becomes_of_an_id_while_its_insert_is_on_the_way` in `tests/test_lost_group_restore.py`, and [the script](../../../tests/bugs/lost-groups/lost_group_restore_undoes_a_deletion_in_another_group.py).
