# A `bulkWrite` failed whole after writing a part

*2027-01-09 · queries · fixed*

Found by the independent check of clients, 2027-01-09.

With a `DeleteMany` on a view it reported no inserts, though one was made.

**Cause.** Unless the command was retryable, a refusal to find or make the collection was the whole command's error.

**Fix.** Outside a transaction any such refusal that is final belongs to its own writes, as it did in a retryable command. It costs nothing.

**Test.** `test_a_bulk_write_reports_what_it_wrote_around_a_view` in `tests/test_write_rules.py`.
