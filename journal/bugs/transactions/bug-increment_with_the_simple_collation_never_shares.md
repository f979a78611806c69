# An increment with the simple collation never shared

*2027-01-09 · transactions · fixed*

Found by the independent check of writes, 2027-01-09.

The manual's advice for a hot counter did not work.

**Cause.** The collation travels as a field of the filter that begins with `$`, and no such filter was shared.

**Fix.** The group takes a simple collation off the filter that it keeps. Teaching `Increment::terms` to skip the field would have made prepare records that format 30 cannot take over.

**Test.** `test_an_increment_that_names_the_simple_collation_shares` in `tests/test_shared_counters.py`.
