# An import doubled a key that its target guards

*2027-01-10 · backups · fixed*

**Found by** [an independent check](../../reviews/tools-indexes-and-long-pasts.md), from the likeness to [a lost group's restore](bug-lost_group_restore_doubles_a_prepared_unique_key.md).

**How it showed.** A caseless collection held the `_id`s `a` and `A` under one shard key, or two documents shared a key under `prepareUnique`. The import exited 0.

**Cause.** A refused document of a sharded dump was sent again with `allowTwins`, which checks neither kind of key. The target had only to be empty at the start. It might have a rule that the dump was never held to, or an application might since have taken the key.

**Fix.** Nothing is sent again into a collection with a collation or a prepared index that the dump lacks. Where both have one, the import counts the collection after the refusal, and sends again only if it holds no more than has been loaded.

**What is left.** A writer that deletes as many documents as it inserts escapes the count. With `--stop-on-error`, the rest of a batch follows its first twin unchecked, so a key that is taken between the count and that insert is doubled. Both come from reading.

**Test.** `test_an_import_keeps_its_dumps_duplicates_but_doubles_no_key_of_an_application` in `tests/test_import_replacing.py`, and [the script](../../../tests/bugs/import_doubles_a_key_that_its_target_guards.py).
