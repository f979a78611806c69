# A hint narrowed a query by another index than it read

*2027-01-05 · queries · fixed*

**How it showed.** A query that hinted a pattern got the matches of only some groups, when a partial global index had
the same pattern as a full one.

**Cause.** The router resolved the hint among the global indexes, and the groups among all.

**Fix.** The groups refuse such a hint. The router does not narrow by a hinted pattern that more than one of the
collection's indexes has, since it might then ask no group at all.

**Test.** `test_it_is_refused_though_a_global_one_of_them_points_to_no_group` in `tests/test_same_answers.py`.

**Cost.** None.

**An independent check** read the change, and ran the bug's script and pymongo's suite. It staged nothing more, and
found nothing.
