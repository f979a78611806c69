# Records that began alike could not be sorted under a collation

*2027-01-09 · queries · fixed*

**Found by** the independent check of the fix to long records' keys, 2027-01-09. No release had it.

**How it showed.** Under `es`, 4,000 records of 130 bytes with one first field got 146 from `$sortArray`. Equal records also changed places, if their sizes lay on both sides of 96 bytes.

**Cause.** 9ddac493 keyed a long record by its first value, and a short one whole. We had recorded the first as a cost, but 0.3.0 sorts those. The second we had missed: equal items must have equal keys, and text that is equal under a collation can differ in length.

**Fix.** Every item of a list is keyed by the same number of leading values: as many as average 128 bytes, from one to eight.

**Cost.** One more pass over the list. Records that differ only after that are still sorted by comparisons alone.

**Test.** `records_that_begin_alike_are_sorted_within_the_budget_and_ties_keep_their_order`.
