# `collMod` killed open cursors

*2027-01-09 · indexes · fixed*

Found by the independent check of queries, 2027-01-09. Making an index unique, or hiding a text index, failed the cursors on it.

The first went when indexes came to be made unique where they stand. The second came from [binding the filter anew on each page](bug-text_cursor_ends_early_when_its_index_is_replaced.md), to the indexes that were not hidden.
A search that is resumed now takes a hidden one if it has no other.

**Test.** `test_a_text_cursor_outlives_the_hiding_of_its_index_and_fails_once_that_is_replaced`.
