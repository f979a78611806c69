# The bounds of a `2d` index showed numbers to `dbAdmin`

*2027-01-09 · security · fixed*

**Found by** the independent check of roles, 2027-01-09.

**How it showed.** A build fails if a pair lies outside `min` and `max`, so 24 builds gave an invoice's total.

**Cause.** Only `partialFilterExpression` was known to ask about values.

**Fix.** `require_for_indexes` lists the options that ask nothing, and any other takes the right to read. `locate` was a sibling: the balancer splits ranges at documents' keys, and `dbAdmin` could
find those by halving. It costs nothing.

**Test.** `test_db_admin_can_put_no_question_to_a_value` in `tests/test_disclosure.py`.
