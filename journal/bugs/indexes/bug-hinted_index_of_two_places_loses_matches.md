# A hinted index of two places lost matches

*2027-01-09 · indexes · fixed*

Found by the independent check of queries, 2027-01-09. A query on the second place missed documents that lack the first.
Its cause and its fix are [the wildcard index's](bug-hinted_wildcard_index_loses_matches.md). A text index that was hinted without `$text` had it too.

**Test.** `test_a_hinted_index_of_words_or_of_two_places_loses_no_match`.
