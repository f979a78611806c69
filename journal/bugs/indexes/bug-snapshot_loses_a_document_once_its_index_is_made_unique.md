# A snapshot lost a document once its index was made unique

*2027-01-09 · indexes · fixed*

The independent check of the fixes to definitions, 2027-01-09, found this. A snapshot that had found two documents with one key found one, after a [conversion](../../decisions/unique-conversion.md) and a few lookups by others.

**Cause.** A lookup by a unique key goes straight to its holder, and never meets the dead entry of the duplicate. Its page claimed to be good since the holder was written, and was kept and served to the earlier snapshot.

**Fix.** Such a page is good only from `unique_since`. Routers go by the same time when they join groups' pages.

**Cost.** A read from before a conversion or an election cannot use such a page.

**Test.** `test_a_snapshot_from_before_a_conversion_keeps_its_duplicates` in tests/test_unique_conversion.py. It had missed this, since nobody else looked the key up.
