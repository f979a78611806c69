# A text index read the language of an unindexed subdocument

*2027-01-09 · indexes · fixed*

Found by the independent check of queries, 2027-01-09. A valid insert failed with 17262.

**Cause.** A subdocument at the indexed path itself was entered, though nothing in it can be indexed.

**Fix.** [The second version of the keys](bug-text_search_misses_words_around_a_middle_dot.md) leaves it alone. The first does not, since a member of format 30 could not update or delete such a document.

**Test.** `test_the_language_of_a_subdocument_with_nothing_indexed_is_not_read`.
