# An import doubled a key that its target guards

*2027-01-10 · backups · fixed*

**Found by** [an independent check](../../reviews/tools-indexes-and-long-pasts.md), from the likeness to [a lost group's restore](bug-lost_group_restore_doubles_a_prepared_unique_key.md).

**How it showed.** A caseless collection held the `_id`s `a` and `A` under one shard key, or two documents shared a key under `prepareUnique`. The import exited 0.

**Cause.** A refused document of a sharded dump was sent again with `allowTwins`, which checks neither kind of key. The target had only to be empty at the start. It might have a rule that the dump was never held to, or an application might since have taken the key.

**Fix.** Nothing is sent again into a collection with a collation or a prepared index that the dump lacks. Where both have one, the import counts the collection after the refusal, and sends again only if it holds no more than has been loaded.

With `--stop-on-error`, the rest of a batch at first followed its first twin unchecked. It now goes with [its keys checked](bug-lost_group_restore_doubles_a_key_that_is_taken_as_it_inserts.md), at the price of a count and two inserts for each old duplicate.

**What is left.** A writer escapes the count if it updates a document to have the key, or deletes as many as it inserts. A key of a refused document can also be taken between the count and the second insert. Both come from reading.
To name a key's sharers, the import would have to know which holders are the dump's, and it reads a dump only once.

**Test.** `test_an_import_keeps_its_dumps_duplicates_but_doubles_no_key_of_an_application` in `tests/test_import_replacing.py`, and [the script](../../../tests/bugs/import_doubles_a_key_that_its_target_guards.py).
