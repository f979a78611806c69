# A union of searches lost the second one's scores

*2027-01-09 · queries · fixed*

Found by the independent check of queries, 2027-01-09. They ranked last, so a limit dropped the best matches.

**Cause.** The inner pipeline was rewritten alone. None of its stages read a score, so none was computed.

**Fix.** The outer pipeline tells each union which measures it still needs (`asking_to_keep`), through views and nested unions too.

**Test.** `test_each_document_of_a_union_keeps_the_score_of_its_own_search`.
