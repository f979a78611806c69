# A duplicate key error named a free value

*2027-01-09 · indexes · fixed*

Found by the second independent check of clients, 2027-01-09.

With a unique index on an array, `keyValue` was the document's first item, and not the one that was taken.

**Cause.** The error was made from the document alone.

**Fix.** A write, an index's build and the check of a backup each pass on the key that clashed. A refusal now works out the document's keys again, as far as that one.

**Test.** `test_a_duplicate_key_error_names_the_item_that_is_taken` in `tests/test_write_rules.py`.
