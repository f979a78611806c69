# Making an index unique showed keys to `dbAdmin`

*2027-01-09 · security · fixed*

**Found by** the independent check of roles, 2027-01-09.

**How it showed.** `collMod` with `unique: true` failed with error 359, which quoted the key that repeats to a user who may read nothing.

**Cause.** `hide_values` knew of one error that quotes documents, 11000. The conversion came later, with another code.

**Fix.** The list is now of the codes that may be shown, so a new one is hidden. Showing whatever fails before the handler first waits was considered, since that can come only of the request.
But validators and keys are parsed after the catalog is read, so it would have hidden `dbAdmin`'s own typing mistakes.

**Cost.** Such a user is told only the code of a rare mistake, such as two `2d` fields in one index.

**Test.** `test_a_failed_conversion_shows_db_admin_no_key` in `tests/test_disclosure.py`.
