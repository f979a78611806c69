# An import doubled a key that its target guards

*2027-01-10 · backups · fixed*

**Found by** [an independent check](../../reviews/tools-indexes-and-long-pasts.md), from the likeness to [a lost group's restore](bug-lost_group_restore_doubles_a_prepared_unique_key.md).

**How it showed.** A caseless collection held the `_id`s `a` and `A` under one shard key, or two documents shared a key under `prepareUnique`. The import exited 0.

**Cause.** A refused document of a sharded dump was sent again with `allowTwins`, which checks neither kind of key. The target had only to be empty at the start. It might have a rule that the dump was never held to, or an application might since have taken the key.

**Fix.** Nothing is sent again into a collection with a collation or a prepared index that the dump lacks. Where both have one, the import remembers a hash of each document that it inserts.
It looks up who holds a refused document's keys, and sends it again only if they are those documents, which it names in [`sharesKeysWith`](bug-lost_group_restore_doubles_a_key_that_is_taken_as_it_inserts.md). The group checks the keys in the step that stores it.

**The first fix was too weak.** It counted the collection after a refusal, and sent again if that held no more than had been loaded. A writer escaped the count by updating a document to have the key, by deleting as many as it inserted,
or by taking the key between the count and the second insert. We had thought that the import could not name sharers, since it reads a dump only once. Eight bytes of each document are enough.
A file of digests would bound the memory, but `--stop-on-error` needs its answer at once, and would read that file for each duplicate.

**What it costs.** A look-up for each key of a refused document, and an insert for each set of sharers. If an application changes a holder in any way, that key's later duplicates are reported and not loaded.
Sharers are named for a document and not for a key. So a sharer that an application gives *another* key of that document, between the look-up and the insert, would excuse that key too.

**Test.** `test_an_import_keeps_its_dumps_duplicates_but_doubles_no_key_of_an_application` and `test_an_import_doubles_no_key_that_is_taken_without_a_new_document` in `tests/test_import_replacing.py`, and [the script](../../../tests/bugs/backups/import_doubles_a_key_that_its_target_guards.py).
