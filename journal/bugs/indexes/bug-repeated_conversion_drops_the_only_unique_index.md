# A repeated conversion dropped the only unique index

*2027-01-09 · indexes · fixed*

The independent check of the fixes to definitions, 2027-01-09, found this. Repeating a conversion that 0.3.0 had left half done let duplicates in, and then failed with no unique index left.

**Cause.** `make_unique` dropped the leftover copy before the conversion began.

**Fix.** The copy is dropped only once the index is unique. If the router dies in between, it stays until the command is repeated or the index is dropped.

**Cost.** The copy and the trial take room together.

**Test.** `a_unique_copy_stays_until_its_index_is_unique_wherever_a_conversion_dies` in crates/router/tests/router/changes.rs.
