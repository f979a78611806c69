# Records of several shapes cannot be sorted under a collation

*2027-01-10 · queries · fixed*

**Found by** the independent check of the last fixes, 2027-01-09. 0.3.0 does not have it.

**How it showed.** Under `es`, `$sortArray` and `$push` with `$sort` got 146 on 4,000 short records with differing field names. Nothing is sorted wrongly.

**Cause.** 85cf386b keys a record by its leading values, without their names. A comparison puts the name first, so the keys leave such a list far from its order, and the comparisons that follow overdraw the budget.

**What was tried.** Three rules for these keys, each of which refused some list that the one before had taken: [the whole item](bug-best_scores_fail_beside_long_texts_under_a_collation.md), [its first value](bug-records_that_begin_alike_cannot_be_sorted_under_a_collation.md), and this.
It stays because the one before could reorder equal records, which is worse. It was found after the server had been frozen for its last checks.

**Fix.** A value's key now has the types and names on the way to it, and the end of a record has one too, so keys order as comparisons do. A long run of ties is keyed again by its next values, twice as many each time, unless its records are all the same bytes.

**Test.** `test_records_of_several_shapes_are_sorted_under_a_collation` in `tests/test_collated_keys.py`.
