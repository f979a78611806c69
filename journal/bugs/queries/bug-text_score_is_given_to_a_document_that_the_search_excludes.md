# A document that the search excluded had a score

*2027-01-09 · queries · fixed*

Found by the independent check of queries, 2027-01-09. It had matched another branch of an `$or`.

**Cause.** Any score above zero was taken to mean a match, but a score heeds no negation, no phrase, and nothing else in its branch.

**Fix.** A score is given only if the search's branch holds. That tests the branch a second time, and only under an `$or`.

**Test.** `test_only_a_document_that_matches_by_the_search_has_a_score`.
