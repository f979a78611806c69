# `$merge` made duplicates once its index was dropped

*2027-01-09 · queries · fixed*

Found by the independent check of definitions, 2027-01-09.

Results with one key were all tried as inserts, and only the index turned them into updates.

It shares its cause and its fix with [results out of order](bug-merge_applies_its_results_out_of_order.md).

**Test.** `test_a_result_meets_an_earlier_one_without_being_tried_as_a_new_document` in `tests/test_merge_order.py`.
