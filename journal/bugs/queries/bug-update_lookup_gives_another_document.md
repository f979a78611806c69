# `updateLookup` gave a twin

*2027-01-09 · queries · fixed*

Found by the independent check of streams, 2027-01-09.

**How it showed.** An invoice was updated, its collection sharded, and another warehouse given an invoice of the same `_id`. The update's event showed that one.

**Cause.** The lookup took the first match of the event's key, which from before the sharding is only `_id`.

**Fix.** If the key lacks a field of the present shard key, the document is read as it was just before the sharding to complete it (`router/read/watch/lookup/single.rs`). Once that time can no longer be read, `_id` is all that is known:
the lookup gives the one document that has it, as it would after a delete and an insert, and `null` if there are several.

**Cost.** Two more reads for each such event.

**Test.** `test_nor_a_twin_that_came_after_the_collection_was_sharded` in `tests/test_change_streams.py`.
