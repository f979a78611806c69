# A collated `$in` failed on one large document

*2027-01-09 · limits · fixed*

Found by the independent check of roles, 2027-01-09.

A filter for two short words got 146.

**Cause.** Each comparison was charged for the whole of both strings.

**Fix.** It is charged up to the first unlike ASCII letter, in a locale that has no contractions, or else for as many letters of the longer string as the shorter could equal. Charging for the shorter alone would be wrong, since a string of ignorable characters is read to its end.

**Test.** `test_short_words_are_sought_beside_the_largest_documents` in `tests/test_collated_keys.py`.
