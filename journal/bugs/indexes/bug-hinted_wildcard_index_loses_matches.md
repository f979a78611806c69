# A hinted special index lost matches

*2027-01-09 · indexes · fixed*

Found by the independent check of queries, 2027-01-09. With a wildcard index hinted, `$exists` and tests for `[]` missed documents, in updates too.

**Cause.** A special index has no key for a document with no word, first place or leaf. The planner knew that, but a hint passed it by.

**Fix.** `plan_for` ignores a hint whose index may lack a match (`IndexSpec::takes_hint`). Refusing would have been as safe, but MongoDB answers several of these queries.
A geospatial index of one place is still obeyed: MongoDB 8.3 leaves out the same documents, as for any sparse index.

`validate` relied on the bug, since it counts an index by hinting it. It now asks for documents as they are stored, and such a query's hint is always obeyed.

**Test.** `test_a_hinted_wildcard_index_loses_no_match`, and the family `hints` of the comparison with MongoDB.
