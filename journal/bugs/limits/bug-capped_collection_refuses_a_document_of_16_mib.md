# A capped collection refused a document of 16 MiB

*2027-01-09 · limits · fixed*

Found by the independent check of roles, 2027-01-09.

It named a size that the document did not have.

**Cause.** Its 19 hidden bytes were counted.

**Fix.** They are left out, in a group and in the insert of a restore, which brings them along.

**Test.** `test_a_capped_collection_keeps_the_largest_document_through_a_backup` in `tests/test_write_rules.py`.
