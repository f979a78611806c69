# A join could not read a view's scores

*2027-01-09 · queries · fixed*

Found by the independent check of queries, 2027-01-09. The `$lookup` failed with 40218.

**Cause.** Its stages were checked without those of the view, and so with no search before them.

**Fix.** If they name `$meta` they are checked after the view's, and such a join searches once for each document.

**Test.** `test_a_join_reads_the_scores_of_a_view`.
