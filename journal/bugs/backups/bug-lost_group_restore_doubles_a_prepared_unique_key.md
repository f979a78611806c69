# A lost group's restore doubled a prepared unique key

*2027-01-10 · backups · fixed*

**Found by** an independent check of backups.

**How it showed.** Two accounts had one login, under an index with `prepareUnique`, and the command exited 0.

**Cause.** Every document was inserted with `allowTwins`, which turns off the checks of prepared indexes and of collated `_id`s.

**Fix.** A document goes in by an ordinary insert, so the group checks it in the same step. That alone would lose the backup's own twins and old duplicates. So for a document that is refused, the command looks up
who holds each of its keys, and uses `allowTwins` only if the backup has that holder with that key too. A refusal names only one key, which is why all are looked up. This also ends the race with another spelling of an `_id`.

**What was left.** For those refused documents, and a capped collection's, the look-up and the insert were two steps. [A later fix](bug-lost_group_restore_doubles_a_key_that_is_taken_as_it_inserts.md) has the group check the look-up's result.

**Test.** `test_a_repair_gives_no_key_to_a_second_document_but_keeps_the_backups_duplicates` in `tests/test_lost_group_restore.py`, and [the script](../../../tests/bugs/backups/lost_group_restore_doubles_a_prepared_unique_key.py).
