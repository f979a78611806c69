# An ambiguous hint took the oldest index

*2027-01-05 · queries · fixed*

**How it showed.** With a partial and a full index of one pattern, a hint by pattern used the partial one and missed
documents.

**Cause.** `Hint::parse` took the first that fitted.

**Fix.** It is refused with 27, as in MongoDB.

**Test.** `test_a_hint_whose_pattern_two_indexes_have_is_refused` in `tests/test_same_answers.py`.

**Cost.** None.

**An independent check** read the change, and ran the bug's script and pymongo's suite. It staged nothing more, and
found nothing.
