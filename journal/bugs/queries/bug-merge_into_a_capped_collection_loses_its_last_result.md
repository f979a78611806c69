# A `$merge` into a capped collection lost its last result

*2027-01-09 · queries · fixed*

Found by the independent check of definitions, 2027-01-09.

The last result updated a document, which an earlier result then evicted.

It shares its cause and its fix with [results out of order](bug-merge_applies_its_results_out_of_order.md).

**Test.** `test_a_result_is_not_matched_with_what_an_earlier_one_evicted` in `tests/test_merge_order.py`.
