# `createIndexes` with `prepareUnique` did nothing

*2027-01-09 · indexes · fixed*

Found by the independent check of definitions, 2027-01-09.

On an index that was there already it was acknowledged, and duplicates were still taken.

**Cause.** `find_equivalent` did not compare that option.

**Fix.** It is refused with 85, as in MongoDB. Asking without the option for an index that has it still succeeds, so an application's start does not fail during a conversion.

**Test.** `test_prepare_unique_is_not_added_by_making_the_index_again` in `tests/test_unique_conversion.py`.
