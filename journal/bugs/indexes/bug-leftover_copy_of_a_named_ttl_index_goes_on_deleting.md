# A leftover copy of a named TTL index went on deleting

*2027-01-09 · indexes · fixed*

The independent check of the fixes to definitions, 2027-01-09, found this. `ttl.conversion`, which 0.3.0 had left and whose original had been dropped, still expired documents.

**Cause.** To spare a user's own index of such a name, a lone copy that is not unique was known only by the default name. Nothing else tells the two apart.

**Fix.** No index whose name ends in `.conversion` expires anything.

**Cost.** A user's own index of such a name stops expiring, which loses nothing. The changelog gives the step.

**Test.** `test_neither_a_hashed_index_nor_a_copy_that_an_earlier_release_left_expires_anything` in tests/test_unique_conversion.py. Its witness had such a name, and now has the default.
