# `explain` with `min` and `max` showed a hidden field

*2027-01-09 · security · fixed*

**Found by** the independent check of roles, 2027-01-09.

**How it showed.** A view's reader bounded an index of the collection beneath it, and twenty questions gave a salary.

**Cause.** `find` refused `min` and `max` on a view, and `explain` had its own path without that check.

**Fix.** Both pass their hint through `hint_beneath`. [A view's reader gets no plan](bug-explain_counts_matches_among_what_a_view_hides.md) in any case. It costs nothing.

**Test.** `test_explain_refuses_the_bounds_that_find_does` in `tests/test_disclosure.py`.
