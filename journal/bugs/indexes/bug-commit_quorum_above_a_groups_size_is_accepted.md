# A `commitQuorum` of four was accepted by a group of three

*2027-01-09 · indexes · fixed*

**Found by** the independent check of groups of five, 2027-01-09.

**How it showed.** `createIndexes` said ok to a quorum that could not be met. MongoDB gives error 278.

**Cause.** The number was compared with the largest size that a group can have.

**Fix.** A number above three is compared with each of the collection's groups, or with every group if it does not exist yet. That costs two reads of the catalog.

**Test.** `test_a_commit_quorum_must_fit_the_group`.
