# Inserts into a transaction's new collection waited for the catalog

*2027-01-09 · catalog · fixed*

Found by the second independent check of the core, 2027-01-09.

**How it showed.** While the catalog elected, a router that had not yet used such a collection served reads and updates, but no insert, however long ago the transaction had committed.

**Cause.** The group's copy of the entry stayed provisional and named its creator. An insert that saw a creator asked the catalog what had become of it.

**Fix.** The insert asks the group first, whose word is final. A confirmation is also sent to the group.

**Test.** `test_a_committed_definition_takes_inserts_while_the_catalog_is_silent` in `tests/test_defining_in_transactions.py`.
