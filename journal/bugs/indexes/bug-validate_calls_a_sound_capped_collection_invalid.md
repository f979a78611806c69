# `validate` called a sound capped collection invalid

*2027-01-09 · indexes · fixed*

Found by the independent check of the promises, 2027-01-09. It needed a wildcard index, and a document with nothing for that to index.

**Cause.** The index took a key from the hidden position, and `validate` worked out the keys from documents without it.

**Fix.** `validate` reads documents as they are stored, which is right for the indexes that exist. Dropping that key from those would have left their entries behind for good.

**Test.** `test_a_capped_collection_is_valid_with_a_wildcard_index_and_a_closed_schema`.
