# A write that was called aborted makes its collection

*2027-01-09 · retries · fixed*

**Found by** the independent check of statuses, 2027-01-09.

**How it showed.** A delayed retryable insert arrived after its status had been given as `aborted`. It was refused, but its collection now existed.

**Cause.** Only groups refused the number, and a name that has never been used has no group to ask before the collection is made.

**Fix.** Such a write looks for its fence in the catalog first. That costs two reads, only when it is about to make a collection.

**Test.** `test_a_write_that_was_called_aborted_makes_no_collection`, in `tests/test_aborted_work.py`.
