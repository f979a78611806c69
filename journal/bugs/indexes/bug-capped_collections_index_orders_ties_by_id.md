# A capped collection's index ordered ties by `_id`

*2027-01-10 · indexes · fixed*

**Found by** an independent check, 2027-01-10.

**How it showed.** `deleteOne` on an indexed value took another document than in MongoDB, which takes the oldest.

**Fix.** [Each key ends in the document's position](../../decisions/renewing-indexes.md#ties-in-a-capped-collection).

**Test.** `test_an_index_keeps_equal_keys_in_the_order_of_insertion` in `tests/test_capped.py`.
