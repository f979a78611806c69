# `$top` could not sort by a score

*2027-01-09 · queries · fixed*

Found by the independent check of queries, 2027-01-09. It failed with 15974.

**Cause.** Its `sortBy` was rewritten as an expression.

**Fix.** `Rewriter::sorted_operand` serves it, its three siblings, `$fill` and `$setWindowFields`.

**Test.** `test_an_accumulator_sorts_by_a_score`.
