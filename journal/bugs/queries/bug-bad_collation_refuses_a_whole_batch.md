# One bad collation refused a whole batch

*2027-01-09 · queries · fixed*

Suspected by an independent check, 2027-01-09, and then reproduced.

MongoDB fails that statement alone, and runs the rest of an unordered batch.

**Cause.** Each collation was parsed as the command was read.

**Fix.** A bad one becomes a filter that fails with its error, so it gets a receipt and a place as any malformed filter does. A statement's collation is parsed twice.

**Test.** `test_a_bad_collation_fails_only_its_own_statement` in `tests/test_collated_keys.py`.
