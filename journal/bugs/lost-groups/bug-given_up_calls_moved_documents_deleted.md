# `given-up` called moved documents deleted

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09. It printed a deletion for each of 50 live documents.

**Cause.** A donor's sweep deletes as a client does.

**Fix.** A deletion is left out if another group owned the document at its time.

**Tests.** `tests/bugs/given_up_calls_moved_documents_deleted.py`, and `test_documents_that_only_moved_are_not_given_up_as_deleted` in `tests/test_bad_disks.py`.
