# The limit on work showed what a view hides

*2027-01-09 · security · fixed*

**Found by** the independent check of the fixes to security, 2027-01-09.

**How it showed.** A view's reader sent `{$or: [a guess, 8,000 comparisons]}`. A wrong guess at a hidden document got error 146, and a right one did not.

**Cause.** A filter was moved ahead of the stages that drop documents unless it could fail. But any filter can fail, by using up the budget.

**Fix.** For a user who may not read the collection, such a view ends with a `$limit` that nothing reaches and no filter passes, in joins too. Holding back only large filters was rejected: four comparisons use up the budget on a large document.

**Cost.** That user's filters on such a view use no index.

**Test.** `test_a_costly_filter_is_never_tried_on_what_a_view_drops` in `tests/test_disclosure.py`.
