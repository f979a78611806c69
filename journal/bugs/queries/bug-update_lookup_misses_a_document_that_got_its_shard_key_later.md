# `updateLookup` missed a document that got its shard key later

*2027-01-09 · queries · fixed*

Found by the independent check of [the fix of lookups that gave twins](bug-update_lookup_gives_another_document.md), 2027-01-09, which caused it.

**How it showed.** An order was updated, then given the future shard key's field, and then its collection was sharded. The update's event had `null` for it.

**Cause.** That fix completed the key from the document as it was at the event, wrongly supposing that those fields could not change afterwards.

**Fix.** The key is completed as of the last time at which the collection was not sharded. Falling back on the only match of `_id` would have given a twin of a deleted document.

**Cost.** About forty reads of the catalog, once for each such stream and collection, to find that time.

**Test.** `test_nor_a_twin_that_came_after_the_collection_was_sharded` in `tests/test_change_streams.py`.
