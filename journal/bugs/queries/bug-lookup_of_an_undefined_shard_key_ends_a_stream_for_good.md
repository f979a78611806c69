# A shard key of `undefined` ended every stream with `updateLookup`

*2027-01-09 · queries · fixed*

Found by the second independent check of clients, 2027-01-09.

One update of a document whose shard key is BSON's `undefined` failed each resumption with error 2. The lookup compared each field of the key by `$eq`, which refuses that value. It now asks for it by `$type`.

**Test.** `test_update_lookup_finds_a_document_whose_shard_key_is_undefined` in `tests/test_change_streams.py`.
