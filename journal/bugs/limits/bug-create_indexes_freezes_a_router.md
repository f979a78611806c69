# One `createIndexes` froze a router

*2027-01-05 · limits · fixed*

**How it showed.** A command that listed an existing index 100,000 times, or repeated a costly `partialFilterExpression` in
one specification, held a router's thread for tens of seconds.

**Cause.** Each listed index was compared with copies of all the others, outside the budget. Each repeated filter had a
budget of its own.

**Fix.** Indexes are compared where they lie, within one budget for the whole list, which may have 1,000. Only a
specification's last filter is compiled, and those of existing indexes are not.

**Test.** `test_a_list_of_indexes_is_bounded` in `tests/test_containment.py`, and
`a_repeated_partial_filter_is_compiled_once` in `crates/document/tests/cost.rs`.

**Cost.** A longer list is refused. A collection can have only 64.

**Independent check.** Staged: 1,000 costly specifications, alike and different, 1,001 plain ones, and a `dropIndexes` of 300,000
names. The first three were refused, and no ping waited over 0.4 s.
