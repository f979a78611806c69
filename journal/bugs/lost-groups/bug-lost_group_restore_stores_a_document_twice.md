# A lost group's restore stored a document twice

*2027-01-10 · lost-groups · fixed*

**Found by** the independent check of backups, 2027-01-10.

**How it showed.** An application inserted a lost pallet again, in another group, while the command ran. Both were kept, and nothing was named.

**Cause.** The other groups were searched for the `_id` once, before the first insert.

**Fix.** Each batch is looked up again, and the router that gets the insert refuses any `_id` that has appeared since that look. The document is then left out, and named. That costs a sharded collection two more reads for each batch. [The decision](../../decisions/putting-back-in-one-step.md) says what an insert that races the router's look gets.

**Test.** `test_a_repair_heeds_what_becomes_of_an_id_while_its_insert_is_on_the_way` in `tests/test_lost_group_restore.py`, and [the script](../../../tests/bugs/lost-groups/lost_group_restore_stores_a_document_twice.py).
