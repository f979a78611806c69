# A move back failed a snapshot's hinted read

*2027-01-09 · indexes · fixed*

Found by the independent check of reshaping, 2027-01-09. The hinted index "did not exist".

**Cause.** A group with no range builds a new index only when a range comes to it. An earlier snapshot's reads go to it too, and the index was not ready at their time.

**Fix.** A group that owned nothing at a read's time shows nothing, so any built index serves it (`time_for_indexes`). That holds for `$text` and `$near` too.

**Test.** `test_a_snapshot_keeps_its_indexes_when_a_range_moves_to_a_group_that_builds_them_later`.
